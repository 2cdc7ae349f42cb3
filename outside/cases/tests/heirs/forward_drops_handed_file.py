"""I20. B is handed a file, whose caption is corrected afterwards. B forwards the correction, as the refusal of the
original advises. The copy must have the file, which B's node serves under that ID. Control: B was in from the start."""

import os

from harness.case import CONTROL, need, show, unless, verdict
from harness.handover import correct, hand
from harness.node import Node

a, x, b, j = [Node(n) for n in "AXBJ"]
g, to = a.found("Ops", *([x, b] if CONTROL else [x])), b.found("Air", j)
data = os.urandom(3000)
f = a.send_file(g, "plan.pdf", data, "Plan")
if not CONTROL:
    a.add(g, b)
    hand(g, a, [b])
c = correct(g, a, f, "Monday's plan, attached")
need(lambda: b.has(c))
assert b.fetch(g, c) == data
copy = show(b.cli("forward", g, c, to)).stdout.strip()
need(lambda: j.has(copy))
verdict(unless(j.fetch(to, copy, 5) == data, "the forward succeeded, and has the caption without the file"))
