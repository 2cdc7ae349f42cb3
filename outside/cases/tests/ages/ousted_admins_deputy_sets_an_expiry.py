"""I1090. Base and Ana are admins. In a split Base unmakes Ana. Ana, unaware, makes Cy an admin, and Cy sets messages to
be kept for an hour. What Ben writes after the heal is saved, and must still be there 80 minutes later. Control: Cy sets
nothing."""

import time

from harness.air import Air
from harness.box import admins
from harness.case import CONTROL, need, say, unless, verdict
from harness.teams import people, run_on, settle, team

air = Air()
everyone = base, ana, ben, cy = people("Base", "Ana", "Ben", "Cy", air=air, shim=True)
g = team("River", *everyone)
ADMINS, TEXT = f"/v1/groups/{g}/admins", "Twelve people at the school"
base.call("PUT", ADMINS, {"admins": [base.id, ana.id]})
need(lambda: all(len(admins(it, g)) == 2 for it in everyone))
air.split([ana, cy])
base.call("PUT", ADMINS, {"admins": [base.id]})
need(lambda: admins(ben, g) == ["Base"])
ana.call("PUT", ADMINS, {"admins": [base.id, ana.id, cy.id]})
need(lambda: len(admins(cy, g)) == 3)
if not CONTROL:
    cy.do("group", "keep", g, "1h")
    need(lambda: ana.view(g)["keep_s"] == 3600)
air.heal()
need(lambda: "Ana" not in admins(cy, g))
time.sleep(10)
settle(g, base, ben, cy)
message = ben.send(g, TEXT)
need(lambda: ben.state(g, message) == "saved")
say("the admins are", admins(base, g), "and keep_s is", base.view(g)["keep_s"])
run_on(everyone, 80)
verdict(unless(TEXT in base.texts() and TEXT in cy.texts(), "a saved message is erased, by a right that Ana gave"))
