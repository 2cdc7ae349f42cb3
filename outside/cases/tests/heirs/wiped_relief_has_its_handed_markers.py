"""I321. Relief has opened a handover with a hazard marker, and loses its disk. Once it has caught up, the marker must
be on its map. Control: a restart."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}
HAZARD = [{"marker": {"symbol": "hazard"}}]

a, b, c, r = [Node(it) for it in ["A", "B", "C", "Relief"]]
g = a.found("Ops", b, c)
a.send(g, "Bridge out", position=POS, extensions=HAZARD)
a.add(g, r)
h = hand(g, a, [r])
need(lambda: r.markers(g) and a.state(g, h) == "saved")
time.sleep(5)
r.kill()
if not CONTROL:
    r.wipe()
r.start()
need(lambda: r.is_in(g))
r.post(f"/v1/groups/{g}/accept")
need(lambda: r.has(h) and r.file_state(g, h) == "whole")
m = r.send(g, "back")
need(lambda: r.state(g, m) == "saved")
r.entries(g)
until(lambda: r.markers(g), 30, 1)
say(r.do("map", "show", "Ops"))
verdict(unless(r.markers(g), "the hazard is not on Relief's map"))
