"""Q10. B acknowledges A's order, and later leaves. Its node runs on, in reach. A loses its disk, and must get the
acknowledgement back. Control: B stays."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a, b, c, d = [Node(n) for n in "ABCD"]
g = c.found("Ops", a, b, d)
order = a.send(g, "Shut off the gas", acknowledge="mentioned", mentions=[b.id])
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: b.has(order) and a.state(g, order) == "saved")
b.post(at + "/acknowledge")
need(lambda: a.get(at + "/roll-call")["acknowledged"])
if not CONTROL:
    b.post(f"/v1/groups/{g}/leave")
    need(lambda: not a.lists(g, b))
time.sleep(3)
a.kill()
a.wipe()
a.start()
need(lambda: a.is_in(g) and a.has(order))
a.post(f"/v1/groups/{g}/accept")
is_known = until(lambda: a.post(at + "/roll-call")["acknowledged"], 75, 1)
say("A has B under", [name for name, people in a.get(at + "/roll-call").items() if b.id in people])
say([line for line in a.get(f"/v1/log?groups={g}&format=csv").decode().splitlines() if "gas" in line])
verdict(unless(is_known, "the roll call and the log say that B has not answered"))
