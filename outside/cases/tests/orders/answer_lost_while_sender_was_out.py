"""R6. B acknowledges A's order. A is removed, B says "unable" (saved), C acknowledges, A is added again. A's roll
call must not say that B has acknowledged."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = d.found("Ops", a, b, c)
order = a.send(g, "Go north", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: all(order in x.ids() for x in (b, c, d)))
b.post(at + "/acknowledge")
d.post(at + "/unable", {"text": "not yet"})
need(lambda: a.of("acknowledged") and a.of("shown"))
if not CONTROL:
    d.call("DELETE", f"/v1/groups/{g}/members/{a.id}")
    need(lambda: a.standing(g) == "out")
    time.sleep(1)
no = (b.post(at + "/unable", {"text": "engine dead"}))["id"]
c.post(at + "/acknowledge")
d.post(at + "/acknowledge")
need(lambda: b.state(g, no) == "saved")
time.sleep(1)
if not CONTROL:
    d.add(g, a)
d.post(at + "/acknowledge")  # Once more, with everyone in.
for _ in range(15):
    call = a.post(at + "/roll-call")
    time.sleep(1)
say(str(call))
faults += unless(c.id in call["acknowledged"], "C's plain acknowledgement arrives")
faults += unless(b.id not in call["acknowledged"], "B, whose latest answer is unable, is not listed as acknowledged")
faults += unless(
    d.id in call["acknowledged"], "D, who was unable and has acknowledged twice since, is listed as acknowledged"
)
verdict(faults)
