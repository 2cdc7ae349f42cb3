"""R2. A message and a file are saved on A, B and C. D and E join. A and B leave and delete the group, and their nodes
stay on. Then one disk, C's, is lost. C must get both back. The control leaves without deleting."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d, e = [Node(name, air) for name in "ABCDE"]
g = a.found("Ops", b, c)
at = f"/v1/groups/{g}"
text, file = c.send(g, "List of the missing"), c.send_file(g, "plan.pdf", os.urandom(20000))
need(lambda: c.state(g, text) == c.state(g, file) == "saved")
a.add(g, d, e)
for x in (a, b):
    x.post(at + "/leave")
    need(lambda: x.standing(g) == "out")
    time.sleep(2)
    if not CONTROL:
        x.call("DELETE", at)
    time.sleep(3)
say("erased at both:", until(lambda: a.of("deleted") and b.of("deleted"), 40))
say("copies of the file:", [len(list(x.data.glob("files/*"))) for x in air.nodes])
c.kill()
c.wipe()
c.start()
need(lambda: c.standing(g) == "member", 60)
c.post(at + "/accept")
faults += unless(until(lambda: text in c.ids(), 30), "the saved text comes back")


def whole():
    return (c.ask("POST", f"{at}/messages/{file}/file"))[1].get("state") == "whole"


faults += unless(until(whole, 30, 1), "the saved file comes back")
verdict(faults)
