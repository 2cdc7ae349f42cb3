"""R4. B acknowledges an order while its sender is off, is backed up, and then says "unable", which is saved and
reaches the sender. B's folder is put back, and B is alone for a while. Nobody taps anything. The roll call must still
say "unable". The control restarts B on its own folder."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c = [Node(name, air) for name in "ABC"]
g = a.found("Ops", b, c)
order = a.send(g, "Go north", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: a.state(g, order) == "saved")
air.split([b])
b.post(at + "/acknowledge")
b.stop()
b.back_up()
air.heal()
b.start()
need(lambda: a.of("acknowledged"))
time.sleep(2)
no = (b.post(at + "/unable", {"text": "engine dead"}))["id"]
need(lambda: b.state(g, no) == "saved")
say("before:", str(call := a.get(at + "/roll-call")))
assert b.id in call["unable"]
b.kill()
if not CONTROL:
    b.restore()
air.split([b])
b.start()
time.sleep(45)
air.heal()
time.sleep(20)
say("after:", str(call := a.post(at + "/roll-call")), "events:", str(a.of("acknowledged")))
faults += unless(b.id in call["unable"], "B's latest answer, unable, still counts")
verdict(faults)
