"""I7. A brief is kept for good. B is backed up, expiry is turned on, and B is restored and pins a new brief before it
has caught up. Once that has expired, C loses its disk, and must not show the old one.
Control: B pins after it has caught up."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, verdict
from harness.node import Node

air = Air()
a, b, c, d = [Node(it, air) for it in "ABCD"]
g = a.found("Ops", b, c, d)
G = f"/v1/groups/{g}"
a.pin(g, "Old: staging at the school")
need(lambda: all(it.brief(g) for it in (b, c, d)))
b.stop()
b.back_up()
a.call("PUT", G + "/keep", {"keep_s": 60})
time.sleep(10)
b.restore()
air.split([b])
b.start()
if not CONTROL:
    p = b.pin(g, "New: the school is flooded")
air.heal()
need(lambda: b.view(g)["keep_s"] and not b.view(g)["is_in_doubt"])
if CONTROL:
    p = b.pin(g, "New: the school is flooded")
need(lambda: b.state(g, p) == "saved" and c.has(p))
say(c.brief(g))
need(lambda: not any(it.has(p) for it in (a, b, c, d)), 150)
c.kill()
c.wipe()
c.start()
need(lambda: c.is_in(g))
c.post(G + "/accept")
time.sleep(25)
verdict([f"{it}'s brief is {it.get(G + '/brief')['pins']}" for it in (a, b, c, d) if it.brief(g)])
