"""F3. A marker that comes off the map while the feed is not running stays in ATAK. In the control it comes off once
ATAK reads the new feed."""

from harness.atak import Feed
from harness.case import CONTROL, need, verdict
from harness.node import Node

base = Node("Base")
group = base.found("River")
feed = Feed(base, "River")
reader = feed.connect()


def mark(label):
    base.cli("map", "mark", "River", "29.75,-95.36", label)
    need(lambda: label in reader.names())


def unmark():
    assert base.cli("map", "unmark", "River", marker["id"]).returncode == 0


mark("Landing zone")
[marker] = base.get(f"/v1/groups/{group}/map")["markers"]
feed.stop()
if not CONTROL:
    unmark()
shown, reader = reader.spots, Feed(base, "River").connect()
reader.spots = shown
mark("Ramp")
if CONTROL:
    unmark()
mark("Bridge")
verdict(["ATAK still shows the landing zone"] if "Landing zone" in reader.names() else [])
