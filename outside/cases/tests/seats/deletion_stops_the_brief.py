"""I12. B leaves just as A pins a brief, and deletes the group. Its node stays on. Then E joins, and must get the brief.
Control: B does not delete. --long waits five minutes."""

import sys
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

a, b, c, d, e = [Node(it) for it in "ABCDE"]
g = a.found("Ops", b, c, d)
time.sleep(8)
b.post(f"/v1/groups/{g}/leave")
pin = a.pin(g, "Staging is at the school")
need(lambda: a.state(g, pin) == "saved")
time.sleep(1.5)
if not CONTROL:
    b.call("DELETE", f"/v1/groups/{g}")
    need(lambda: b.of("deleted"))
time.sleep(1.5)
a.add(g, e)
verdict(unless(until(lambda: e.brief(g), 300 if "--long" in sys.argv else 60, 1), "E has no brief"))
