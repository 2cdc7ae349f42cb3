"""I72. D leaves and switches off. A, which has never written, loses its disk. With every member in reach, what it
then writes must go out with no tap. Control: D stays on."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node, agree

a, b, c, d = [Node(it) for it in "ABCD"]
g = b.found("Ops", a, c, d)
d.post(f"/v1/groups/{g}/leave")
need(lambda: not a.lists(g, d) and agree(g, [a, b, c]))
time.sleep(3)
if not CONTROL:
    d.stop()
a.kill()
a.wipe()
a.start()
need(lambda: a.is_in(g))
a.post(f"/v1/groups/{g}/accept")
m = a.send(g, "Need a medic", urgent=True)
until(lambda: a.state(g, m) == "saved", 75)
say(a.state(g, m))
verdict(unless(a.state(g, m) == "saved", f"after 75 s it waits; for D alone: {a.view(g)['unheard'] == [d.id]}"))
