"""I327. B is cut off with T, whom A then removes for cause. T gives an order, and the shift ends. After the heal B's
node marks the order. The log of that shift, printed then, must have the mark. Control: the log's period runs until
now."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
a, b, c, t = [Node(it, air) for it in ["A", "B", "C", "Thief"]]
g = a.found("Ops", b, c, t)
hello = t.send(g, "hello")
need(lambda: t.state(g, hello) == "saved" and a.has(hello) and b.has(hello))
air.split([b, t])
a.call("DELETE", f"/v1/groups/{g}/members/{t.id}?for_cause=true")
time.sleep(8)
order = t.send(g, "Open the floodgate", acknowledge="everyone")
need(lambda: b.has(order))
time.sleep(2)
end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
air.heal()
need(lambda: order in b.ids("marked"))
time.sleep(5)
assert order not in b.ids("cleared")
lines = b.get("/v1/log" + ("" if CONTROL else f"?to={end}"))["lines"]
[notes] = [it["notes"] for it in lines if it["id"] == order]
say(notes)
verdict(unless(any("removal" in it for it in notes), "the log has the removed person's order as a sound one"))
