"""Q7. A gives X an order, and goes off. X's device is stolen, and the thief taps Acknowledge, and goes off too. A comes
on, and the officer revokes the device with the true time. The roll call must not say acknowledged. Control: A stays on.
"""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import organisation

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
order = a.send(g, "Close the sluice", acknowledge="mentioned", mentions=[x.id])
path = f"/v1/groups/{g}/messages/{order}"
need(lambda: x.has(order) and a.state(g, order) == "saved")
if not CONTROL:
    a.stop()
time.sleep(5)
lost_at = time.time()
time.sleep(5)
x.post(path + "/acknowledge")
time.sleep(30)
x.stop()
if not CONTROL:
    a.start()
need(lambda: a.post(path + "/roll-call")["acknowledged"], 30)
o.post("/v1/organisation/revocations", {"person": x.id, "age_s": int(time.time() - lost_at)})
need(lambda: not a.lists(g, x))
is_open = until(lambda: not a.post(path + "/roll-call")["acknowledged"], 15, 1)
verdict(unless(is_open, "the thief's acknowledgement counts"))
