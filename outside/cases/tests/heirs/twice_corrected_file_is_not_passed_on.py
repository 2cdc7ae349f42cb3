"""Y3. B is handed a file under a corrected caption, which is then corrected again. B passes the hour on to C, who
must get the file. Control: no second correction."""

import os

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import correct, hand, quotes
from harness.node import Node

a, x, b, c = [Node(n) for n in "AXBC"]
g = a.found("Ops", x)
data = os.urandom(3000)
m = correct(g, a, a.send_file(g, "plan.pdf", data, "Plan"), "Plan A")
a.add(g, b)
hand(g, a, [b])
say("B has it:", b.fetch(g, m, 8) == data)
if not CONTROL:
    m = correct(g, a, m, "Plan B")
    need(lambda: b.has(m))
b.add(g, c)
say(quotes(g, c, hand(g, b, [c])))
verdict(unless(c.fetch(g, m, 8) == data, "C gets the caption without the file"))
