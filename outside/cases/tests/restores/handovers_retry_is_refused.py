"""I71. A hands over to D with a retry key. C leaves, A loses its disk, and its client repeats the request. It must get
the same ID. Control: C stays."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

a, b, c, d = [Node(it) for it in "ABCD"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
m = b.send(g, "The bridge is out")
need(lambda: a.has(m))
a.add(g, d)
plan = a.post(G + "/handovers/plan", {"to": [d.id], "hours": 1})["handover"] | {"retry_key": "k1"}
h = a.post(G + "/handovers", plan)["id"]
need(lambda: a.state(g, h) == "saved")
if not CONTROL:
    c.post(G + "/leave")
    need(lambda: not a.lists(g, c))
a.kill()
a.wipe()
a.start()
need(lambda: a.is_in(g) and a.has(h) and a.has(m))
a.post(G + "/accept")
time.sleep(5)
answer = a.ask("POST", G + "/handovers", plan)
verdict(unless(answer == (200, {"id": h}), f"the retry gives {answer}"))
