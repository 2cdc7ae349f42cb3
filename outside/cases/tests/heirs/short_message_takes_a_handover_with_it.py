"""I323. Expiry (60 s) is on for one message, and is turned off again. A hazard is marked, for good, and all is handed
to Relief. The hazard must stay on the map of Relief. Control: no message is sent while expiry is on."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}
HAZARD = [{"marker": {"symbol": "hazard"}}]

a, b, r = [Node(it) for it in ["A", "B", "Relief"]]
g = a.found("Ops", b)
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
if not CONTROL:
    a.send(g, "short")
time.sleep(1)
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": None})
a.send(g, "Bridge out", position=POS, extensions=HAZARD)
time.sleep(1)
a.add(g, r)
h = hand(g, a, [r])
need(lambda: r.markers(g))
until(lambda: not r.has(h), 170, 1)
say("handover here:", r.has(h), "maps:", a.markers(g), r.markers(g))
verdict(unless(r.markers(g), "the hazard has gone from Relief's map"))
