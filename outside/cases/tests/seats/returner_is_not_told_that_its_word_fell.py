"""S11. C is cut off and removed, and withdraws its marker, which counts for no member. C is added again, and its node
undoes that. Its client must be given a `marked` event, as it has no other sign. Control: C is not removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
a, b, c = [Node(it, air) for it in "ABC"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
marker = c.send(g, "Wire", position={"lat_e7": 1, "lon_e7": 2}, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: a.markers(g) and b.markers(g))
air.split([c])
if not CONTROL:
    a.remove(g, c)
    need(lambda: not b.lists(g, c))
time.sleep(3)
word = c.post(G + "/messages", c.get(f"{G}/messages/{marker}/correction")["withdrawal"])["id"]
need(lambda: not c.markers(g))
air.heal()
need(lambda: a.has(word) and b.has(word))
if not CONTROL:
    need(lambda: c.standing(g) == "out")
    a.add(g, c)
need(lambda: bool(c.markers(g)) == bool(a.markers(g)) != CONTROL)
is_told = until(lambda: (word in c.ids("marked")) != CONTROL, 15)
say("its map:", c.markers(g), "marked:", c.ids("marked"))
verdict(unless(is_told, "the withdrawal has stopped counting, and no event says so"))
