"""D5. All have a message, and only its keepers have its large file. `roll-call` must not say that the rest have not
answered. Control: the file is small."""

import os

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

base, *others = [Node(f"Unit {n}") for n in range(8)]
g = base.found("Ops", *others)
sent = base.send_file(g, "plan.pdf", os.urandom(6_000 if CONTROL else 600_000))
need(lambda: base.state(g, sent) == "saved" and all(it.has(sent) for it in others))
said = base.do("roll-call", g, sent)
verdict(unless("No answer" not in said, said))
