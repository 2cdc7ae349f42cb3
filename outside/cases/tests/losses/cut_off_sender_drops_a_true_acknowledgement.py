"""Z3. A gives X an order, and hears nothing from then until after X's device is lost. X acknowledges well before the
loss, and the officer revokes with the true time. The roll call must have that, as doubted. Control: A hears it
at once, and it counts."""

import signal
import time

from harness.case import CONTROL, need, unless, verdict
from harness.office import organisation

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
order = a.send(g, "Close the sluice", acknowledge="mentioned", mentions=[x.id])
path = f"/v1/groups/{g}/messages/{order}"
need(lambda: x.has(order) and a.state(g, order) == "saved")
if not CONTROL:
    a.process.send_signal(signal.SIGSTOP)
x.post(path + "/acknowledge")
time.sleep(30)
x.stop()
lost_at = time.time()
time.sleep(4)
a.process.send_signal(signal.SIGCONT)
need(lambda: a.post(path + "/roll-call")["acknowledged"], 30)
o.post("/v1/organisation/revocations", {"person": x.id, "age_s": int(time.time() - lost_at)})
need(lambda: not a.lists(g, x))
time.sleep(5)
kept = a.post(path + "/roll-call").get("acknowledged" if CONTROL else "doubted")
verdict(unless(kept, "the owner's acknowledgement is gone"))
