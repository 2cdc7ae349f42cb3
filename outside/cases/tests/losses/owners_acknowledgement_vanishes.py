"""Z3. X acknowledges A's order, and A sees that. Later X's device is lost. A's folder is put back from a copy made
before the answer (--wipe: A is wiped; --off: A was off from the order until after the loss), and gets the answer. The
officer revokes with the true time. The roll call must still have X's acknowledgement, as doubted. Control: A only
restarts, and it counts."""

import sys
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.office import organisation

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
order = a.send(g, "Close the sluice", acknowledge="mentioned", mentions=[x.id])
path = f"/v1/groups/{g}/messages/{order}"


def call():
    status, it = a.ask("POST", path + "/roll-call")
    return it if status == 200 else {}


need(lambda: x.has(order) and a.state(g, order) == "saved")
a.stop()
a.back_up()
if "--off" not in sys.argv:
    a.start()
x.post(path + "/acknowledge")
if "--off" not in sys.argv:
    need(lambda: call()["acknowledged"])
    time.sleep(5)
    a.stop()
time.sleep(30)
x.stop()
lost_at = time.time()
time.sleep(4)
if not CONTROL and "--off" not in sys.argv:
    a.wipe() if "--wipe" in sys.argv else a.restore()
if "--off" not in sys.argv:  # It lies somewhere, switched on.
    x.start()
a.start()
need(lambda: call().get("acknowledged"), 30)
o.post("/v1/organisation/revocations", {"person": x.id, "age_s": int(time.time() - lost_at)})
need(lambda: not a.lists(g, x))
time.sleep(5)
say({k: len(v) for k, v in call().items() if isinstance(v, list)})
kept = call().get("acknowledged" if CONTROL else "doubted")
verdict(unless(kept, "the owner's acknowledgement, from 30 s before the loss, is gone"))
