"""I57. Under 0.2.0 Ben removes Eve from Boats for cause. While he is cut off, Cy adds her again, and Ben then reports
her device lost. After the upgrade his first message there must not reach the thief. Control: it was Cy who removed
her."""

import time

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.node import Node

OLD, air = released("0.2.0"), Air()
ben, cy, eve = nodes = [Node(it, air, program=OLD) for it in ("Ben", "Cy", "Eve")]
g, boats = ben.found("River", cy, eve), cy.found("Boats", eve, ben)
(cy if CONTROL else ben).call("DELETE", f"/v1/groups/{boats}/members/{eve.id}?for_cause=true")
need(lambda: not cy.lists(boats, eve) and not ben.lists(boats, eve) and not eve.is_in(boats))
air.split([ben])
cy.add(boats, eve)
ben.do("lost", eve.id)
air.heal()
need(lambda: not cy.lists(g, eve) and ben.lists(boats, eve))
for it in nodes:
    it.stop()
for it in nodes:
    it.start(PROGRAM)
time.sleep(3)
ben.send(boats, "secret")
verdict(unless(not eve.comes_to_read("secret", 25), "the device that Ben reported lost reads it, and he was not asked"))
