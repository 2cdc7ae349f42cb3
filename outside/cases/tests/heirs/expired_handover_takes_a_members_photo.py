"""I329. A photo and the correction of its caption are kept for good, and B has both. Expiry is turned on, and the
hours are shared with a joiner and B. When that handover has expired, B's correction must still have its photo.
Control: it is for the joiner alone."""

import random
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import correct, hand
from harness.node import Node

a, b, c, j = [Node(it) for it in ["A", "B", "C", "Joiner"]]
g = a.found("Ops", b, c)
photo = random.randbytes(20_000)
m = a.send_file(g, "bridge.jpg", photo, "The bridge")
fixed = correct(g, a, m, "The east bridge")
need(lambda: b.has(fixed) and b.fetch(g, fixed) == photo)
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
a.add(g, j)
h = hand(g, a, [j] if CONTROL else [j, b])
need(lambda: b.has(h))
need(lambda: not b.has(h), 200)
time.sleep(5)
say({it: (it.file_state(g, m), it.file_state(g, fixed)) for it in (a, b, c)})
verdict(unless(b.fetch(g, fixed, 10) == photo, "B's correction has lost its photo"))
