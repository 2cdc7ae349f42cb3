"""I324. A marker is handed to Relief for good. Expiry is turned on, and a second handover, for Relief and Late, has it
again. When that expires, the marker must stay on Relief's map. Control: the second is for Late alone."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.handover import hand
from harness.node import Node

a, b, relief, late = [Node(it) for it in ["A", "B", "Relief", "Late"]]
g = a.found("Ops", b)
a.send(g, "Bridge out", position={"lat_e7": 1, "lon_e7": 2}, extensions=[{"marker": {"symbol": "hazard"}}])
a.add(g, relief)
hand(g, a, [relief])
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
a.add(g, late)
second = hand(g, a, [late] if CONTROL else [relief, late])
need(lambda: relief.has(second))
need(lambda: not relief.has(second), 240)
time.sleep(3)
verdict(unless(relief.markers(g), "the hazard has gone from Relief's map"))
