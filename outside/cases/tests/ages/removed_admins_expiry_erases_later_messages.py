"""I1071. Base and Ana are admins. In a split Base removes Ana for cause, and after that Ana sets messages to be kept
for an hour. What Ben writes after the heal is saved, and must still be there 80 minutes later. Control: she sets
nothing."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node, agree

air = Air()
everyone = base, ana, ben, cy = [Node(it, air, shim=True) for it in ("Base", "Ana", "Ben", "Cy")]
g = base.found("River", ana, ben, cy)
G, TEXT = f"/v1/groups/{g}", "Twelve people at the school"
base.call("PUT", G + "/admins", {"admins": [base.id, ana.id]})
need(lambda: all(len(it.view(g)["authority"]["admins"]) == 2 for it in everyone))
air.split([ana, cy])
base.call("DELETE", G + f"/members/{ana.id}?for_cause=true")
need(lambda: ben.view(g)["authority"]["admins"] == [base.id])
if not CONTROL:
    ana.do("group", "keep", g, "1h")
    need(lambda: cy.view(g)["keep_s"] == 3600)
air.heal()
need(lambda: cy.view(g)["authority"]["admins"] == [base.id])
time.sleep(10)
need(lambda: agree(g, [base, ben, cy]))
message = ben.send(g, TEXT)
need(lambda: ben.state(g, message) == "saved")
say("the only admin has keep_s", base.view(g)["keep_s"])
for _ in range(16):
    for node in everyone:
        node.run_on(300)
    time.sleep(4)
verdict(unless(TEXT in base.texts() and TEXT in cy.texts(), "a saved message is erased, by a removed admin's choice"))
