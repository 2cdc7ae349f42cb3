"""I23. B is out while an order is cancelled, and is invited again. Its node is told, and its log says so. `read`
must say something of that too. Control: B is in when it is cancelled."""

from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node

a, x, b = [Node(n) for n in "AXB"]
g = a.found("Ops", x, b)
order = a.send(g, "Cross the bridge", acknowledge="everyone")
need(lambda: b.has(order))
if not CONTROL:
    b.post(f"/v1/groups/{g}/leave")
    need(lambda: b.id not in a.view(g)["epoch"]["roster"] and b.standing(g) == "out")
end = a.do("withdraw", g, order)
need(lambda: x.has(end))
if not CONTROL:
    a.add(g, b)
need(lambda: "WITHDRAWN SINCE" in b.do("log"))
said = show(b.cli("read")).stdout.upper()
is_told = any(it in said for it in ("WITHDRAW", "CANCEL", "NO LONGER"))
verdict(unless(is_told, "`read` gives an order that the node knows to be cancelled as standing"))
