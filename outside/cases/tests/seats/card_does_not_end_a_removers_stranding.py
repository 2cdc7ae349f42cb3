"""L5. Ana is stranded, removes Xan for cause, and adds the joiner Jo's card. She must get back in. Control: she removes
nobody."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node, agree

air = Air()
a, b, x, j, w = (Node(it, air) for it in ("Ana", "Ben", "Xan", "Jo", "Wes"))
g = a.found("River", b, x, w)
G = f"/v1/groups/{g}"
time.sleep(2)
air.split([a, w], [x])
for n in range(700):
    b.call("PUT", G + "/name", {"name": f"name {n}"})
    time.sleep(0.03)
time.sleep(3)
air.delay_s = 0.2
b.post(G + "/members", {"cards": [j.card()]})
need(lambda: j.view(g))
b.kill()
air.delay_s = 0
air.split([x], [w])
a.restart()
need(lambda: a.standing(g) == "stranded")
time.sleep(8)
if not CONTROL:
    a.call("DELETE", f"{G}/members/{x.id}?for_cause=true")
    time.sleep(5)
a.post(G + "/members", {"cards": [j.card()]})
time.sleep(3)
air.split([x] if CONTROL else [], [w])
verdict(unless(until(lambda: agree(g, [a, j]), 50), f"Ana is not back in: {a.standing(g)}"))
