"""J2. A stolen phone is cut off with one member. A relief joins at base and reports it lost. AFTER that the thief
pins a brief and gives an order. At the heal those who had applied the removal for cause must mark both, and keep
their brief. Control: an older member reports it."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, verdict
from harness.node import Node, agree

air = Air()
ana, cy, ben, thief, relief = [Node(it, air) for it in ("Ana", "Cy", "Ben", "Stolen", "Relief")]
g = ana.found("Ops", cy, ben, thief)
ana.pin(g, "Staging is at the school")
need(lambda: all(it.brief(g) for it in (cy, ben, thief)))
air.split([ben, thief])
ana.add(g, relief)
need(lambda: relief.brief(g))
(ana if CONTROL else relief).post(f"/v1/people/{thief.id}/lost")
base = [ana, cy, relief]
need(lambda: agree(g, base) and not any(it.lists(g, thief) for it in base))
time.sleep(3)
thief.pin(g, "THIEF: staging is at the quarry")
order = thief.send(g, "THIEF: all cross the bridge", acknowledge="everyone")
need(lambda: ben.has(order))
thief.kill()
air.heal()
need(lambda: agree(g, base + [ben]) and ana.has(order) and cy.has(order))
time.sleep(20)
faults = []
for n in base + [ben]:
    marks = [it["after_removal"] for it in n.of("shown") if it["id"] == order]
    pinned = len(n.get("/v1/app/conversations")[0]["pinned"])
    say(n, n.brief(g), "marked:", marks, "pinned orders:", pinned)
    if n in (ana, cy) and (marks != [True] or "Staging is at the school" not in n.brief(g) and pinned):
        faults.append(f"{n} had applied the removal for cause, and has the thief's order unmarked; brief {n.brief(g)}")
verdict(faults)
