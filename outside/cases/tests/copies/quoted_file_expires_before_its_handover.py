"""I4. With expiry, a file is handed to D, who is off. D is back while the saved handover is kept, and must get the
file. Control: D is on at the handover."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import quotes
from harness.node import Node

air = Air()
a, b, c, d = [Node(it, air) for it in "ABCD"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
a.call("PUT", G + "/keep", {"keep_s": 60})
time.sleep(2)
data = os.urandom(20000)
f = a.send_file(g, "plan.pdf", data, "plan")
need(lambda: a.state(g, f) == "saved")
time.sleep(48)
a.add(g, d)
if not CONTROL:
    d.stop()
h = a.post(G + "/handovers", a.post(G + "/handovers/plan", {"to": [d.id], "hours": 1})["handover"])["id"]
need(lambda: a.state(g, h) == "saved")
say("handover saved")
need(lambda: not any(it.has(f) for it in (a, b, c)), 120)
time.sleep(2)
if not CONTROL:
    d.start()
need(lambda: d.has(h) and d.fetch(g, h))
say("quoted:", quotes(g, d, h))
got = d.fetch(g, f, 15)
need(lambda: a.has(h), 1)
verdict(unless(got == data, f"the file is {d.file_state(g, f)}"))
