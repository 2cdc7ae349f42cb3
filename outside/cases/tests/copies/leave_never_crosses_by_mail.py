"""B6. Ana, who has only mail, sends a last message, leaves and deletes the group. Both must go on her stick.
Control: she does not delete it."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy = [Node(name, air) for name in ("Ana", "Ben", "Cy")]
g = ben.found("River", ana, cy)
first = ana.send(g, "hello")
need(lambda: ana.state(g, first) == "saved")
air.split([ana], [ben, cy])
last = ana.send(g, "The bridge is out")
need(lambda: ana.state(g, last) == "sent")
ana.post(f"/v1/groups/{g}/leave")
time.sleep(6)
if not CONTROL:
    ana.call("DELETE", f"/v1/groups/{g}")
ben.post("/v1/mail/load", ana.post("/v1/mail/write"))
faults = unless(until(lambda: ben.has(last)), "the message never crosses")
verdict(faults + unless(until(lambda: not ben.lists(g, ana)), "the leave never crosses"))
