"""I5. A puts a file in a new group, adds B, C and D, and hands it to D. That is saved. A leaves and deletes the group.
D's disk is lost, and D must get the file again. Control: A does not delete."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand, quotes
from harness.node import Node

air = Air()
a, b, c, d = [Node(it, air) for it in "ABCD"]
g = a.found("Ops")
G = f"/v1/groups/{g}"
data = os.urandom(20000)
f = a.send_file(g, "plan.pdf", data, "plan")
need(lambda: a.state(g, f) == "sent")
a.add(g, b, c, d)
h = hand(g, a, [d])
need(lambda: a.state(g, h) == "saved" and d.fetch(g, f) == data)
a.post(G + "/leave")
need(lambda: a.standing(g) == "out")
time.sleep(2)
if not CONTROL:
    a.call("DELETE", G)
    say("erased:", bool(until(lambda: a.of("deleted"), 40)))
d.kill()
d.wipe()
d.start()
need(lambda: d.is_in(g))
d.post(G + "/accept")
need(lambda: d.has(h) and d.fetch(g, h))
say("quoted:", quotes(g, d, h))
verdict(unless(d.fetch(g, f, 60) == data, f"the file is {d.file_state(g, f)}"))
