"""Writes the two maps beside it. It needs pmtiles, mapbox-vector-tile and pillow from PyPI."""

import gzip
import io
from pathlib import Path

import mapbox_vector_tile
from PIL import Image
from pmtiles.tile import Compression, TileType
from pmtiles.writer import write

square = "POLYGON ((0 0, 0 4096, 4096 4096, 4096 0, 0 0))"
water = mapbox_vector_tile.encode(
    {"name": "water", "features": [{"geometry": square, "properties": {"kind": "ocean"}}]}
)
green = io.BytesIO()
Image.new("RGB", (256, 256), "green").save(green, "PNG")

for name, tile, kind, compression in [
    ("water", gzip.compress(water, mtime=0), TileType.MVT, Compression.GZIP),
    ("green", green.getvalue(), TileType.PNG, Compression.NONE),
]:
    with write(Path(__file__).with_name(f"{name}.pmtiles")) as writer:
        # The writer takes the deepest zoom from where the last run begins.
        count = sum(4**zoom for zoom in range(9))
        for number in [*range(count - 2), count - 1]:
            writer.write_tile(number, tile)
        header = {"tile_type": kind, "tile_compression": compression, "center_zoom": 8}
        for side, (lon, lat) in {"min": (-96, 29), "center": (-95.5, 29.5), "max": (-95, 30)}.items():
            header |= {f"{side}_lon_e7": int(lon * 1e7), f"{side}_lat_e7": int(lat * 1e7)}
        writer.finalize(header, {"attribution": "&copy; <b>Made up for a test</b>"})
