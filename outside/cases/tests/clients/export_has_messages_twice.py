"""Y4. X is back, and is handed the hour together with J. X's export must have each message once. Control: only X is
handed it."""

from harness.case import CONTROL, need, unless, verdict
from harness.handover import hand
from harness.node import Node

a, b, x, j = [Node(n) for n in "ABXJ"]
g = a.found("Ops", b, x)
G = f"/v1/groups/{g}"
m = a.send(g, "Gave 5 mg")
need(lambda: x.has(m))
x.post(G + "/leave")
need(lambda: x.id not in a.view(g)["epoch"]["roster"] and x.standing(g) == "out")
m = a.send(g, "While X was out")
need(lambda: b.has(m))
a.add(g, x, j)
hand(g, a, [x] if CONTROL else [x, j])
times = x.get(f"/v1/app/conversations/{g}/export?format=csv").decode().count("Gave 5 mg")
verdict(unless(times == 1, f"the export has it {times} times"))
