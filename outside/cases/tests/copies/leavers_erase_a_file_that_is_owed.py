"""R1. D is off while a file is sent and saved. D is removed, and the three who hold the file leave and delete the
group. Their nodes stay on, and no disk is lost. D comes back and is added again. It belonged to the file's epoch, so
it must get it. The control leaves without deleting."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d, e = [Node(name, air) for name in "ABCDE"]
g = a.found("Ops", b, c, d)
at = f"/v1/groups/{g}"
d.kill()
file = a.send_file(g, "plan.pdf", data := os.urandom(20000))
need(lambda: a.state(g, file) == "saved")
a.add(g, e)
a.call("DELETE", f"{at}/members/{d.id}")
time.sleep(2)
for x in (a, b, c):
    x.post(at + "/leave")
    need(lambda: x.standing(g) == "out")
    time.sleep(2)
    if not CONTROL:
        x.call("DELETE", at)
    time.sleep(3)
time.sleep(10)
d.start()
need(lambda: d.standing(g) == "out", 60)
e.add(g, d)
faults += unless(until(lambda: file in d.ids(), 40), "D is shown the message")


def whole():
    return (d.post(f"{at}/messages/{file}/file"))["state"] == "whole"


until(whole, 40, 1)
say("copies on disk:", [sum(f.stat().st_size > 20000 for f in x.data.glob("files/*")) for x in air.nodes])
faults += unless(d.ask("GET", f"{at}/messages/{file}/file/bytes") == (200, data), d.get(f"{at}/messages/{file}/file"))
verdict(faults)
