"""Z5. Under 0.2.0 Ben reports Eve's device lost. Later he is added to Boats, where it still has its old seat, and
writes nothing. All upgrade. His first message there must not reach the thief. Control: he is added after the
upgrade."""

import time

from harness.case import CONTROL, PROGRAM, need, released, say, unless, verdict
from harness.node import Node

OLD = released("0.2.0")
ben, cy, eve = nodes = [Node(it, program=OLD) for it in ("Ben", "Cy", "Eve")]
g, boats = ben.found("River", cy, eve), cy.found("Boats", eve)
ben.do("lost", eve.id)
need(lambda: not cy.lists(g, eve))
if not CONTROL:
    cy.add(boats, ben)
time.sleep(2)
for it in nodes:
    it.stop()
for it in nodes:
    it.start(PROGRAM)
if CONTROL:
    cy.add(boats, ben)
time.sleep(3)
ben.send(boats, "secret")
is_read = eve.comes_to_read("secret", 25)
say("questions:", ben.view(boats)["questions"])
verdict(unless(not is_read, "the device that Ben reported lost reads his message, and he was not asked"))
