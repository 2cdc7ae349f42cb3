"""Q7. X's device is stolen. A gives X an order, and the thief taps Acknowledge. The officer revokes the device as lost
before the order. A's roll call must not say that X has acknowledged.
Control: X's replacement has been confirmed."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.office import confirm, organisation, replace

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
time.sleep(10)
lost_at = time.time()
time.sleep(10)
order = a.send(g, "Close the sluice", acknowledge="mentioned", mentions=[x.id])
path = f"/v1/groups/{g}/messages/{order}"
need(lambda: x.has(order))
x.post(path + "/acknowledge")
need(lambda: a.get(path + "/roll-call")["acknowledged"])
o.post("/v1/organisation/revocations", {"person": x.id, "age_s": int(time.time() - lost_at)})
need(lambda: not a.lists(g, x))
if CONTROL:
    confirm(b, g, replace(o, x))
is_open = until(lambda: not a.post(path + "/roll-call")["acknowledged"], 15, 1)
say([it["tally"] for it in a.entries(g) if it["tally"]])
verdict(unless(is_open, "the order is shown as acknowledged by all"))
