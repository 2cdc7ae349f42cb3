"""B5. During a split Ana's order is saved. Jo is then added, and sees to the stick. The order must cross. Control: Ana
sees to the stick."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, stick

air = Air()
ana, ben, cy, dee, jo = (Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee", "Jo"))
g = ana.found("River", ben, cy, dee)


def save(text):
    message = ana.send(g, text)
    need(lambda: ana.state(g, message) == "saved")


save("Hello")
time.sleep(2)
air.split([cy])
save("Evacuate the school")
ana.add(g, jo)
save("Later")
clerk = ana if CONTROL else jo
for _ in range(4):
    stick(clerk, cy)
    stick(cy, clerk)
verdict(unless(cy.comes_to_read("Evacuate the school"), "a saved message has not crossed in four round trips"))
