"""I21, in the API. B is handed a file under a corrected caption, which is corrected again. "The file routes take a
correction's ID too", so B must get it by the one that holds. Control: the first correction comes after the handover."""

import os

from harness.case import CONTROL, need, show, unless, verdict
from harness.handover import correct, hand
from harness.node import Node

a, x, b = [Node(n) for n in "AXB"]
g = a.found("Ops", x)
m = a.send_file(g, "plan.pdf", os.urandom(3000), "Plan")
m = m if CONTROL else correct(g, a, m, "Plan A")
a.add(g, b)
hand(g, a, [b])
m = correct(g, a, correct(g, a, m, "Plan A") if CONTROL else m, "Plan B")
need(lambda: b.has(m))
verdict(unless(show(b.cli("fetch", g, m)).returncode == 0, "B has the file, and is told that the message has none"))
