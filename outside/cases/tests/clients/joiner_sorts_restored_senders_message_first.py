"""R12. A is restored, writes while it is out of reach, and is restarted. D, who joined lately, must show that message
where B does. The control does not restore."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = a.found("Ops", b, c)
a.stop()
a.back_up()
a.start()
for i in range(20):
    id = a.send(g, f"old{i}")
need(lambda: id in b.ids())
b.add(g, d)
for i in range(3):
    id = b.send(g, f"b{i}")
need(lambda: id in d.ids() and id in a.ids())
b.call("DELETE", f"/v1/groups/{g}/members/{d.id}")
need(lambda: d.standing(g) == "out")
time.sleep(1)
id = a.send(g, "unseen")
need(lambda: id in b.ids())
b.add(g, d)
time.sleep(2)
a.kill()
if not CONTROL:
    a.restore()
air.split([a])
a.start()
id = a.send(g, "NEW")
a.kill()
a.start()
air.heal()
need(lambda: id in b.ids("shown") & d.ids("shown"), 60)


def order(x):
    return [
        it["content"]["text"]
        for e in x.entries(g)
        for k, it in e["what"].items()
        if k in ("shown", "accepted") and it["id"] in d.ids()
    ]


faults += unless(
    order(b) == order(d),
    f"B: {order(b)}, D: {order(d)}; its clock: {[x['clock'] for x in d.of('shown') if x['id'] == id]}",
)
verdict(faults)
