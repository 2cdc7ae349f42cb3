"""I1208. Ana gives one order before Di joins, and one after. Di is removed, deletes the group, and is added again.
Ana's roll call of the first order then has Di as `reached`, though it was never sent to her.

Control: Di does not delete the group."""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

ana, ben, cy, di = [Node(it) for it in ("Ana", "Ben", "Cy", "Di")]
g = ana.found("River", ben, cy)
first = ana.send(g, "Leave the levee", acknowledge="everyone")
need(lambda: ana.state(g, first) == "saved")
ana.add(g, di)
second = ana.send(g, "Count the boats", acknowledge="everyone")
need(lambda: di.has(second))
ben.remove(g, di)
need(lambda: di.view(g)["standing"] == "out")
if not CONTROL:
    di.call("DELETE", f"/v1/groups/{g}")
time.sleep(5)
ben.add(g, di)
for _ in range(12):
    ana.post("/v1/orders")  # As the screen of open orders does.
    time.sleep(1)
roll = ana.get(f"/v1/groups/{g}/messages/{first}/roll-call")
say("Di is in", [key for key, some in roll.items() if di.id in some])
verdict(
    unless(
        di.id in roll["left_out"] and di.id not in roll["reached"],
        "the order from before Di's join is said to have reached her",
    )
)
