"""W5. Under the earlier release Ben reports Eve's device lost. It turns up, Cy adds it again, and all talk. After the
upgrade he may be asked once, and `found` must then let his messages go.
Control: Ben had removed her with `group remove`."""

import sys

from harness.case import CONTROL, PROGRAM, need, released, show, unless, verdict
from harness.node import Node

ben, cy, eve = nodes = [
    Node(it, program=released("0.1.0" if "--from-0.1.0" in sys.argv else "0.2.0")) for it in ("Ben", "Cy", "Eve")
]
g = ben.found("River", cy, eve)
ben.do("group", "remove", g, eve.id) if CONTROL else ben.do("lost", eve.id)
need(lambda: not cy.lists(g, eve) and not eve.is_in(g))
(ben if "--own-add" in sys.argv else cy).add(g, eve)
ben.restart()
m = ben.send(g, "welcome back")
need(lambda: ben.state(g, m) == "saved")
for it in nodes:
    it.stop()
for it in nodes:
    it.start(PROGRAM)
m = ben.send(g, "Evacuate", urgent=True)
if not CONTROL:
    need(lambda: ben.view(g)["questions"] == [eve.id])
    show(ben.cli("group", "show", g))
    show(ben.cli("found", eve.id))
faults = unless(cy.comes_to_read("Evacuate", 15), f"Ben's urgent message is {ben.state(g, m)}")
ben.restart()
ben.send(g, "Again")
verdict(faults + unless(cy.comes_to_read("Again", 15), "he is asked again"))
