"""E4. Expiry is chosen after an order, and a message is sent. A member who is cut off then acknowledges the order, and
writes a stick 10 s later. The stick must have the acknowledgement. Control: it is written twice."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node, stick

air = Air()
a, b, c = [Node(name, air) for name in "ABC"]
g = a.found("Ops", b, c)
order = a.send(g, "Go", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: c.has(order))
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 86400})
text = a.send(g, "Radio check")
need(lambda: c.has(text))
time.sleep(3)
air.split([c])
c.post(at + "/acknowledge")
time.sleep(10)
if CONTROL:
    stick(c, a)
    time.sleep(5)
stick(c, a)
verdict(unless(until(lambda: c.id in a.get(at + "/roll-call")["acknowledged"]), "it is not on the stick"))
