"""I47. X acknowledges A's order, and A sees that. X's device is lost, and A is wiped. Since Z3 the revocation leaves
the acknowledgement, as doubted. Confirming the replacement must leave it too. Control: A only restarts,
and it counts."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.office import confirm, organisation, replace

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
order = a.send(g, "Close the sluice", acknowledge="mentioned", mentions=[x.id])
path = f"/v1/groups/{g}/messages/{order}"


def acknowledged(kind="acknowledged"):
    status, it = a.ask("POST", path + "/roll-call")
    return status == 200 and it.get(kind)


need(lambda: x.has(order) and a.state(g, order) == "saved")
x.post(path + "/acknowledge")
need(acknowledged)
time.sleep(15)
lost_at = time.time()
time.sleep(4)
a.stop()
if not CONTROL:
    a.wipe()
a.start()
need(acknowledged, 30)
x.stop()
o.do("lost", x.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not a.lists(g, x))
time.sleep(3)
kind = "acknowledged" if CONTROL else "doubted"
need(lambda: acknowledged(kind), 1)
confirm(b, g, replace(o, x))
time.sleep(5)
verdict(unless(acknowledged(kind), "the acknowledgement that had arrived before the loss is gone, and X is awaited"))
