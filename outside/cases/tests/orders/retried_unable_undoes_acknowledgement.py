"""E1. B says unable with a retry key, then acknowledges, is restored, and its client repeats the first request.
Control: no repeat."""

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
b.stop()
b.back_up()
b.start()
req = {"text": "no fuel", "retry_key": "k1"}
u = b.post(at + "/unable", req)["id"]
need(lambda: a.has(u))
b.post(at + "/acknowledge")
need(lambda: b.id in a.post(at + "/roll-call")["acknowledged"])
time.sleep(2)
b.kill()
b.restore()
air.delay_s = 0.05
b.start()
if not CONTROL:
    say("same id", b.post(at + "/unable", req)["id"] == u)
time.sleep(30)
r = a.post(at + "/roll-call")
say(a.texts(), {k: b.id in v for k, v in r.items()})
verdict(unless(b.id in r["acknowledged"], "a retry turned B's acknowledgement into unable"))
