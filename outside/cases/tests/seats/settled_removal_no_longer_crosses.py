"""J5. In a split Ana removes Ben without cause. Ben adds Nia, and removes Xan for cause, which is settled. Ana adds Nia
too. Cy is off at the heal, and is back once Nia is off. Xan must read nothing. Control: Ben is not removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia, cy, dee = [Node(it, air) for it in ("Ana", "Xan", "Ben", "Nia", "Cy", "Dee")]
g = ana.found("Ops", xan, ben, cy, dee)
G, writers = f"/v1/groups/{g}", [ana, cy, dee]
need(lambda: agree(g, [xan, ben, *writers]))
air.split([ben, nia])
cy.stop()
if not CONTROL:
    ana.remove(g, ben)
ben.add(g, nia)
ben.call("DELETE", G + f"/members/{xan.id}?for_cause=true")
need(lambda: ben.get(G + "/updates")[-1]["settled"])
ana.post(G + "/members", {"cards": [nia.card()]})
ben.kill()
time.sleep(2)
air.heal()
need(lambda: all(it.view(g)["questions"] or not it.lists(g, xan) for it in (ana, dee)), 60)
nia.stop()
cy.start()
time.sleep(15)
for it in writers:
    it.send(g, f"by {it}")
time.sleep(10)
verdict(unless(not xan.texts(), f"Xan reads {xan.texts()}"))
