"""N4. Two camps exchange sticks. In the far one Cy removes Eve. In the near one Ana then chooses admins. Cy writes his
camp's sticks. The removal must arrive, and the camps come to one epoch. Control: no admins are chosen."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree, stick

air = Air()
ana, ben, cy, dee, eve, flo = (Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee", "Eve", "Flo"))
g = ana.found("River", ben, cy, dee, eve, flo)
time.sleep(3)
air.split([ana, ben])
cy.call("DELETE", f"/v1/groups/{g}/members/{eve.id}?for_cause=true")
need(lambda: any(it["settled"] and it["state"] == "applied" for it in cy.of("update")))
if not CONTROL:
    ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [ana.id]})
far = dee.send(g, "From the far camp")
need(lambda: dee.state(g, far) == "saved")
for _ in range(5):
    stick(cy, ana)
    stick(ana, cy)
    time.sleep(3)
verdict(
    unless(agree(g, [ana, cy]), "the camps have two epochs")
    + unless(not ana.lists(g, eve), "the removal has not arrived")
    + unless(ana.has(far), "the far camp's saved message is not shown")
)
