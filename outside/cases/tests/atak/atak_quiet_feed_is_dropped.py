"""F3. The feed answers no ping and is silent for 300 s, so ATAK hangs up every 25 s. A marker that is taken off in
the 15 s before it calls again is never taken off ATAK. The reader here keeps ATAK's times (commoncommo,
streamingsocketmanagement.cpp): a ping after 15 quiet seconds and every 4.5 after, hang up at 25, call again 15 later.
In the control the map keeps changing, so the line is never quiet."""

import time

from harness.atak import Feed
from harness.case import CONTROL, verdict
from harness.node import Node

base = Node("Base")
group = base.found("River")
base.cli("map", "mark", "River", "29.75,-95.36", "Landing zone")
[marker] = base.get(f"/v1/groups/{group}/map")["markers"]
feed = Feed(base, "River")
reader, faults = feed.connect(), []
shown = reader.spots


began = heard = pinged = marked = time.monotonic()
while (now := time.monotonic()) < began + 35 and now - heard < 25:
    if reader.read(0.5):
        heard = time.monotonic()
    elif now - heard > 15 and now - pinged > 4.5:
        reader.ping()
        pinged = now
    if CONTROL and now - marked > 8:
        base.cli("map", "mark", "River", "29.7,-95.3", f"Other {now:.0f}")
        marked = now
assert "Landing zone" in shown.values()
if now - heard >= 25:
    faults.append("nothing came for 25 s in spite of pings: ATAK hangs up with a data reception timeout")
    reader.link.close()
assert base.cli("map", "unmark", "River", marker["id"]).returncode == 0
if faults:
    time.sleep(15)
    reader = feed.connect()
    reader.spots = shown
reader.read(8)
if "Landing zone" in shown.values():
    faults.append("the marker was taken off the map, and ATAK was never told")
verdict(faults)
