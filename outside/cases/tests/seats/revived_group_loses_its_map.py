"""J3, for everyone. Two sides of a split remove each other without cause, say yes, and are let in again. The hazard,
which nobody ended, must be on the map. Control: nobody is removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node, agree

air = Air()
nodes = a, b, c, d = [Node(it, air) for it in "ABCD"]
g = a.found("Ops", b, c, d)
G = f"/v1/groups/{g}"
a.do("map", "mark", g, "29.75,-95.36", "Live wire")
a.pin(g, "Channel 4")
need(lambda: all(it.brief(g) for it in nodes))
air.split([c, d])
if not CONTROL:
    for by, whom in ((a, c), (a, d), (c, a), (c, b)):
        by.remove(g, whom)
time.sleep(3)
air.heal()
for _ in range(8):
    time.sleep(6)
    if agree(g, nodes):
        break
    sides = [(it, it.view(g)["other_side"]) for it in (a, c)]
    for it, side in sides:
        side and it.ask("POST", G + "/other-side", {"id": side["id"], "take": True})
    if not any(it[1] for it in sides) and (people := a.view(g)["waiting_list"] + a.view(g)["waiting_singly"]):
        a.ask("POST", G + "/waiting-list", {"people": people})
need(lambda: agree(g, nodes), 5)
until(lambda: all(it.markers(g) for it in nodes), 45, 1)
say({it: (it.markers(g), it.brief(g), it.view(g)["waiting"]) for it in nodes})
verdict([f"{it} has no hazard" for it in nodes if not it.markers(g)])
