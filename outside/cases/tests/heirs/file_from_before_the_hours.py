"""Y2. B was handed a file, whose caption is corrected later. B shares only the time since the file with D, as the
group is told. D must not get the file. Control: A, who has the original itself, shares the same time."""

import os
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import correct, hand, quotes
from harness.node import Node

a, x, b, d = [Node(n) for n in "AXBD"]
g = a.found("Ops", x)
data = os.urandom(3000)
f = a.send_file(g, "patients.pdf", data, "Patients")
a.add(g, b)
hand(g, a, [b])
time.sleep(3)
since = int(time.time())
c = correct(g, a, f, "Monday's patients")
need(lambda: b.has(c))
by = a if CONTROL else b
by.add(g, d)
say(quotes(g, d, hand(g, by, [d], since_unix_s=since)))
verdict(unless(d.fetch(g, c, 8) != data, "D reads a file from before the time that was shared"))
