"""I160. B is back, and nobody who was there meanwhile is left, so its old marker is unconfirmed. A forward must say so.
Control: B never leaves, and the copy has only the label."""

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node, agree

a, b, c, j = [Node(n) for n in "ABCJ"]
g, to = a.found("Ops", b), b.found("Air", j)
m = a.do("map", "mark", g, "29.76,-95.37", "Safe crossing")
need(lambda: b.markers(g))
if not CONTROL:
    b.post(f"/v1/groups/{g}/leave")
    need(lambda: not a.lists(g, b) and b.standing(g) == "out")
    a.add(g, c)
    a.post(f"/v1/groups/{g}/leave")
    need(lambda: not c.lists(g, a))
    c.add(g, b)
    need(lambda: agree(g, [b, c]) and b.get(f"/v1/groups/{g}/map")["markers"][0].get("is_unconfirmed"))
b.do("forward", g, m, to)
say(labels := need(lambda: j.markers(to)))
wanted = "Safe crossing" if CONTROL else "[MAY NO LONGER HOLD] Safe crossing"
verdict(unless(labels == [wanted], "the copy is more or less sure than its original"))
