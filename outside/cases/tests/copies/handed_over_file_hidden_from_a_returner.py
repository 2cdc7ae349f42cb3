"""Q12. X has left and deleted the group. It is added again with J, and both are handed the last hour, with a file.
X is shown that quote, and must get its file. Control: X had only left."""

import os
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

a, b, x, j = [Node(n) for n in "ABXJ"]
more = [Node(n) for n in os.environ.get("HOW", "")]
g = a.found("Ops", b, x, *more)
G = f"/v1/groups/{g}"
data = os.urandom(20000)
f = a.send_file(g, "plan.pdf", data, "Today's plan")
need(lambda: a.state(g, f) == "saved" and x.has(f))
x.post(G + "/leave")
need(lambda: x.standing(g) == "out")
if not CONTROL:
    x.call("DELETE", G)
time.sleep(8)
a.add(g, x, j)
h = a.post(G + "/handovers", a.post(G + "/handovers/plan", {"to": [x.id, j.id], "hours": 1})["handover"])["id"]
need(lambda: x.has(h) and x.fetch(g, h) and j.fetch(g, h) and j.fetch(g, f) == data)
need(lambda: f in [it["message"]["id"] for it in x.get(f"{G}/messages/{h}/quotes")["quotes"]], 5)
is_got = x.fetch(g, f, 20) == data
say("erased", bool(x.of("deleted")), "X's file", x.file_state(g, f))
verdict(unless(is_got, "X can't open the file that it was handed"))
