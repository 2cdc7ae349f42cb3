"""D1. A photo is sent before Yan and Zed join. Its caption is corrected afterwards. Nobody of its epoch shares it, so
they must not get it. Control: no correction."""

import os
import time

from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import Node

a, b, c, y, z = [Node(n) for n in ["Ana", "Ben", "Cy", "Yan", "Zed"]]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
data = os.urandom(50000)
f = a.send_file(g, "casualty-list.pdf", data, "lsit")
need(lambda: a.state(g, f) == "saved")
a.add(g, y)
m = a.send(g, "list") if CONTROL else show(a.cli("correct", g, f, "Ignore that, wrong file")).stdout.strip()
need(lambda: y.has(m))
seen = [it.get("extensions") for it in y.of("shown") if it["id"] == m]
say("Yan sees", seen)
faults = unless("casualty" not in str(seen), "a joiner is given the earlier file's name and hash")
y.add(g, z)
time.sleep(25)
h = y.post(G + "/handovers", y.post(G + "/handovers/plan", {"to": [z.id], "hours": 1})["handover"])["id"]
assert z.fetch(g, h)
say(z.get(G + f"/messages/{h}/quotes"))
faults += unless(
    z.fetch(g, m, 10) != data,
    "Zed has read all of a file from before his join, with the help only of Yan, who also joined after it",
)
verdict(faults)
