"""F9. `map load` says "The app draws it from now on", and the map opens blank, or half blank, with no word why. In
the control the same tiles have all zooms, and lie away from the 180th meridian. Needs chromium."""

import math
import struct
import zlib

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, ROOT, until, verdict


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def chunk(kind, body):
    return struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))


GREEN = (
    b"\x89PNG\r\n\x1a\n"
    + chunk(b"IHDR", struct.pack(">IIBBBBB", 256, 256, 8, 2, 0, 0, 0))
    + chunk(b"IDAT", zlib.compress((b"\0" + b"\0\x80\0" * 256) * 256))
    + chunk(b"IEND", b"")
)
SQUARE = b"".join(map(varint, [9, 0, 0, 26, 8192, 0, 0, 8192, 8191, 0, 15]))
WATER = field(3, b"\x78\x02" + field(1, b"water") + field(2, b"\x18\x03" + field(4, SQUARE)) + b"\x28" + varint(4096))


def tile_id(z, x, y):
    number = (4**z - 1) // 3
    for side in (1 << it for it in reversed(range(z))):
        rx, ry = bool(x & side), bool(y & side)
        number += side * side * ((3 * rx) ^ ry)
        if not ry:
            x, y = (side - 1 - y, side - 1 - x) if rx else (y, x)
    return number


def pmtiles(tile, zooms, lat, lon):
    """The bounds span all longitudes, as `pmtiles extract` writes them for a region across the 180th meridian."""
    ids = set()
    for z in zooms:
        x, y = int((lon + 180) / 360 * 2**z), int((1 - math.asinh(math.tan(math.radians(lat))) / math.pi) / 2 * 2**z)
        ids |= {tile_id(z, (x + dx) % 2**z, (y + dy) % 2**z) for dx in range(-4, 5) for dy in range(-4, 5)}
    ids = sorted(ids)
    root = b"".join(
        map(
            varint,
            [
                len(ids),
                *(b - a for a, b in zip([0] + ids, ids, strict=False)),
                *[1] * len(ids),
                *[len(tile)] * len(ids),
                *[1] * len(ids),
            ],
        )
    )
    end = 127 + len(root)
    header = b"PMTiles\x03" + struct.pack(
        "<11Q6B4iB2i",
        127,
        len(root),
        end,
        2,
        end + 2,
        0,
        end + 2,
        len(tile),
        len(ids),
        len(ids),
        1,
        1,
        1,
        1,
        2 if tile is GREEN else 1,
        min(zooms),
        max(zooms),
        *(int(it * 1e7) for it in (-180, lat - 1, 180, lat + 1)),
        max(zooms),
        int(lon * 1e7),
        int(lat * 1e7),
    )
    return header + root + b"{}" + tile


COLOURS = """[-60, 60].map(by => { const box = document.querySelector(".chart").getBoundingClientRect();
  const [x, y] = [box.x + box.width / 2 + by, box.y + box.height / 2];
  const tile = [...document.querySelectorAll(".leaflet-tile-loaded")].find(it => {
    const r = it.getBoundingClientRect(); return r.left <= x && x < r.right && r.top <= y && y < r.bottom });
  if (!tile) return "none"; const pen = document.createElement("canvas").getContext("2d");
  try { pen.drawImage(tile, -128, -128) } catch { return "none" } return String(pen.getImageData(0, 0, 1, 1).data) })"""
node, app, faults = NodeWithApp("Base"), None, []
for name, tile, zooms, lat, lon in [
    ("Imagery of zooms 16 to 19", GREEN, range(16, 20), 29.76, -95.37),
    ("Imagery of zooms 20 to 22", GREEN, range(20, 23), 29.76, -95.37),
    ("Vectors of zoom 15", WATER, [15], 29.76, -95.37),
    ("Vectors across the date line", WATER, range(16), -16.8, 179.9999),
]:
    if CONTROL:
        zooms, lon = range(16), -95.37
    node.cli("map", "mark", node.found(name), f"{lat},{lon}", "Ramp")
    (ROOT / "region.pmtiles").write_bytes(pmtiles(tile, zooms, lat, lon))
    loaded = node.cli("map", "load", ROOT / "region.pmtiles")
    if loaded.returncode:
        assert not CONTROL, loaded.stderr
        continue
    app = app or App(node, name)
    app.press(name), app.press("Map")
    wanted = ["0,128,0,255" if tile is GREEN else "128,222,234,255"] * 2
    if not until(lambda: app.value(COLOURS) == wanted, 10):
        faults.append(f"{name}: {loaded.stdout.strip()!r}, but left and right of the middle are {app.value(COLOURS)}")
    app.press("Back to the conversation")
verdict(faults)
