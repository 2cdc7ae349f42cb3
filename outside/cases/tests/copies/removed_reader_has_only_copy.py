"""D2. C is removed with a saved text and file. A and B leave and delete. C is added again, and later loses one disk.
It must get both back. Control: A and B only leave."""

import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a, b, c, d, e = [Node(n) for n in "ABCDE"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
data = os.urandom(20000)
t, f = a.send(g, "List"), a.send_file(g, "plan", data)
need(lambda: a.state(g, t) == a.state(g, f) == "saved")
a.add(g, d, e)
a.remove(g, c)
need(lambda: c.standing(g) == "out")
for x in (a, b):
    x.post(G + "/leave")
    need(lambda: x.standing(g) == "out")
    time.sleep(3)
for x in (a, b):
    if not CONTROL:
        x.call("DELETE", G)
    time.sleep(5)
time.sleep(int(os.environ.get("WAIT", 15)))
say("copies", [len(list(x.data.glob("files/*"))) for x in (a, b, c, d, e)], [x.of("deleted") for x in (a, b)])
d.add(g, c)
time.sleep(5)
c.kill()
c.wipe()
c.start()
need(lambda: c.standing(g) == "member")
c.post(G + "/accept")
verdict(
    unless(until(lambda: t in c.ids(), 40), "the text is lost") + unless(c.fetch(g, f, 30) == data, "the file is lost")
)
