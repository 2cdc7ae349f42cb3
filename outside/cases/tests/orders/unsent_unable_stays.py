"""E3. B's unable waits, B is removed and added again, and discards it. It must not count. Control: B only writes."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air, faults = Air(), []
a, b, c = [Node(n, air) for n in "ABC"]
g = a.found("Ops", b, c)
o = a.send(g, "Go", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{o}"
need(lambda: b.has(o))
b.post(at + "/acknowledge")
time.sleep(1)
b.side = 1
b.restart()
u = b.send(g, "x") if CONTROL else b.post(at + "/unable", {"text": "x"})["id"]
p1 = b.pin(g, "one")
p2 = b.pin(g, "two")
a.remove(g, b)
time.sleep(2)
b.side = 0
need(lambda: b.state(g, u) == "unsent")
a.add(g, b)
say(
    b.ask("DELETE", f"/v1/groups/{g}/unsent/{u}"),
    b.ask("DELETE", f"/v1/groups/{g}/unsent/{p1}"),
    b.ask("POST", f"/v1/groups/{g}/unsent/{p2}"),
)
time.sleep(10)
say({k: b.id in v for k, v in a.post(at + "/roll-call").items()}, a.brief(g))
verdict(unless(b.id in a.post(at + "/roll-call")["acknowledged"], "a discarded unable counts"))
