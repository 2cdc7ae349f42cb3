"""I25. X joins, 50 messages have the word "bridge", and X is handed the hour together with J. A search at X must find
the earlier one, which only the handover has. Control: X alone is handed it."""

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand
from harness.node import Node

a, b, x, j = [Node(n) for n in "ABXJ"]
g = a.found("Ops", b)
a.send(g, "The bridge is unsafe")
a.add(g, x)
sent = [a.send(g, f"At the bridge, {n}") for n in range(50)]
need(lambda: x.has(sent[-1]))
a.add(g, j)
hand(g, a, [x] if CONTROL else [x, j])
own, handed = x.get("/v1/app/search?text=bridge"), x.get("/v1/app/search/shared?text=bridge")
say(len(own["entries"]), "of its own; more:", own["more"], "; handed over:", len(handed))
verdict(unless("unsafe" in str([own, handed]), "the only match that was handed over is not found"))
