"""R14. B acknowledges A's order, and A is told. A's disk is then wiped, and the order comes back. With all in reach,
A's log must not say that B has not acknowledged. The control restarts A."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = a.found("Ops", b, c, d)
order = a.send(g, "Go north", acknowledge="mentioned", mentions=[b.id])
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: a.state(g, order) == "saved" and order in b.ids())
b.post(at + "/acknowledge")
need(lambda: a.of("acknowledged"))
time.sleep(3)


def line():
    return next(x for x in (a.get(f"/v1/log?groups={g}"))["lines"] if x["id"] == order)


say("before:", str({k: v for k, v in (line()).items() if k in ("acknowledged", "notes")}))
a.kill()
if not CONTROL:
    a.wipe()
a.start()
need(lambda: order in a.ids())
time.sleep(60)
faults += unless(
    (it := line())["acknowledged"], str({k: it[k] for k in ("acknowledged", "notes")}) + str(a.get(at + "/roll-call"))
)
verdict(faults)
