"""L2. Ben has acknowledged. His disk is restored while Cy is off, and he answers unable with the order's sender in
reach. Her roll call must not go on counting on him. Control: a plain restart."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

a, b, c, d = [Node(n) for n in ("Ana", "Ben", "Cy", "Di")]
g = a.found("Ops", b, c, d)
order = a.send(g, "Go", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: b.has(order))
b.post(at + "/acknowledge")
need(lambda: b.id in a.post(at + "/roll-call")["acknowledged"])
c.stop()
b.stop()
if not CONTROL:
    b.back_up()
    b.restore()
b.start()
time.sleep(5)
b.post(at + "/unable", {"text": "Road is out"})
verdict(unless(until(lambda: b.id in a.post(at + "/roll-call")["unable"], 40, 1), "Ana still counts on Ben"))
