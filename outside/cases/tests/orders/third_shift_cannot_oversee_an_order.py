"""I1203. Ana hands an order over to Bo, and Bo to Cai, who joins later still. Once Ana and Bo have left, Cai must list
it, see its answers and call it off. Control: Cai has joined before Ana's handover to Bo."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import hand
from harness.node import Node

ana, di, ed, bo, cai = [Node(it) for it in ("Ana", "Di", "Ed", "Bo", "Cai")]
g = ana.found("River", di, ed)
order = ana.send(g, "Hold the levee", acknowledge="everyone")
path = f"/v1/groups/{g}/messages/{order}"


def oversees(node):
    return any(it["id"] == order and it["answers"] for it in node.get("/v1/orders"))


def is_open(node):
    return any(it["id"] == order for it in node.get("/v1/orders"))


need(lambda: di.has(order) and ed.has(order))
di.post(path + "/acknowledge")
ana.add(g, bo)
if CONTROL:
    ana.add(g, cai)
hand(g, ana, [bo])
need(lambda: oversees(bo))
if not CONTROL:
    bo.add(g, cai)
hand(g, bo, [cai])
for it in (ana, bo):
    it.post(f"/v1/groups/{g}/leave")
need(lambda: len(cai.view(g)["members"]) == 3)
if not until(lambda: oversees(cai), 60):
    verdict(["the order that Cai was handed is not among those that he oversees"])
is_counted = until(lambda: cai.post(path + "/roll-call")["acknowledged"] == [di.id], 60, 1)
cai.post(path + "/call-off", {"text": "Come in"})
verdict(
    unless(is_counted, "Cai is not told Di's answer")
    + unless(until(lambda: not is_open(ed) and not is_open(cai), 60), "the order stands after his call-off")
)
