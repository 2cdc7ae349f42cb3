"""F4. Half a position in degrees and minutes, or a short grid reference, is taken for whole degrees: a place
thousands of km off. In the control whole positions are given."""

from harness.case import CONTROL, verdict
from harness.node import Node

node, faults = Node("Base"), []
group = node.found("River")
for typed in ["29.76, -95.37", "29.76° -95.37°"] if CONTROL else ["29° 45.6", "29 45.6", "-17 48.5", "083 044"]:
    done = node.cli("map", "mark", "River", typed, "at " + typed, "--symbol", "casualty")
    found = [it["position"] for it in node.get(f"/v1/groups/{group}/map")["markers"] if it["text"] == "at " + typed]
    if found != ([{"lat_e7": 297600000, "lon_e7": -953700000}] if CONTROL else []):
        faults.append(f"{typed!r} put a casualty at {[(it['lat_e7'] / 1e7, it['lon_e7'] / 1e7) for it in found]}")
verdict(faults)
