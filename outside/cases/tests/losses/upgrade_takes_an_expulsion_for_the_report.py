"""I57. As Z5, but Ben had once removed Eve from Boats for cause, and left, and Cy had added her again. All
that is before his report. His first message there must not reach the thief. Control: it was Cy who removed her."""

import time

from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.node import Node

OLD = released("0.2.0")
ben, cy, eve = nodes = [Node(it, program=OLD) for it in ("Ben", "Cy", "Eve")]
g, boats = ben.found("River", cy, eve), cy.found("Boats", eve, ben)
(cy if CONTROL else ben).call("DELETE", f"/v1/groups/{boats}/members/{eve.id}?for_cause=true")
need(lambda: not cy.lists(boats, eve) and not eve.is_in(boats))
ben.do("group", "leave", boats)
need(lambda: not cy.lists(boats, ben))
cy.add(boats, eve)
ben.do("lost", eve.id)
need(lambda: not cy.lists(g, eve))
cy.add(boats, ben)
time.sleep(2)
for it in nodes:
    it.stop()
for it in nodes:
    it.start(PROGRAM)
time.sleep(3)
ben.send(boats, "secret")
verdict(unless(not eve.comes_to_read("secret", 25), "the device that Ben reported lost reads it, and he was not asked"))
