"""I404. Base gives an order and leaves, and does not delete the group. Boat acknowledges, leaves and deletes the
group, in which three members stay. It must be erased. Control: Boat does not acknowledge."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a, r, *rest = [Node(it) for it in ["Base", "Boat", "C", "D", "E"]]
g = a.found("Ops", r, *rest)
G = f"/v1/groups/{g}"
o = a.send(g, "Close the sluice", acknowledge="everyone")
need(lambda: a.state(g, o) == "saved" and all(it.has(o) for it in (r, *rest)))
a.post(G + "/leave")
need(lambda: not r.lists(g, a))
if not CONTROL:
    r.post(f"{G}/messages/{o}/acknowledge")
time.sleep(3)
r.post(G + "/leave")
need(lambda: not rest[0].lists(g, r))
r.call("DELETE", G)
is_erased = until(lambda: bool(r.of("deleted")), 120, 1)
say("erased at Boat:", is_erased)
if not is_erased:
    r.restart()
    is_erased = until(lambda: bool(r.of("deleted")), 60, 1)
    say("after a restart:", is_erased)
verdict(unless(is_erased, "Boat's deleted group is never erased"))
