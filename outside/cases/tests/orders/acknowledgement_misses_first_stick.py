"""E2. Expiry is chosen after an order. A member who is cut off acknowledges it, and writes a message and then a stick.
The stick must have the acknowledgement. Control: no expiry."""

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
if not CONTROL:
    a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 86400})
    need(lambda: c.view(g)["keep_s"])
time.sleep(5)
air.split([c])
c.post(at + "/acknowledge")
time.sleep(12)
text = c.send(g, "On my way")
need(lambda: c.state(g, text) == "sent")
stick(c, a)
verdict(unless(until(lambda: c.id in a.get(at + "/roll-call")["acknowledged"]), "it is not on the stick"))
