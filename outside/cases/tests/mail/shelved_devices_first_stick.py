"""B9. A team's devices lie switched off for 30 days. They are started together, talk for a minute, and go to two camps.
The first stick must bring its message. Control: 20 days."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, stick

air = Air()
ana, ben, cy = nodes = [Node(it, air, shim=True) for it in ("Ana", "Ben", "Cy")]
g = ana.found("River", ben, cy)
message = ana.send(g, "Exercise")
need(lambda: ana.state(g, message) == "saved")
for it in nodes:
    it.stop()
for it in nodes:
    it.suspend((20 if CONTROL else 30) * 86400)
    it.start()
for it in nodes:
    message = it.send(g, "Radio check")
    need(lambda: it.state(g, message) == "saved")
time.sleep(60)
air.split([cy])
message = ana.send(g, "Evacuate the school")
need(lambda: ana.state(g, message) == "sent")
stick(ana, cy)
verdict(unless(cy.comes_to_read("Evacuate the school", 10), "the message has not crossed"))
