"""J4. Cara leaves and is added again. Base's battery dies just after. Cara shows the brief, and adds a relief, who
must get it too. Control: Cara never left."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

base, cara, relief = Node("Base"), Node("Cara"), Node("Relief")
g = base.found("River", cara)
base.pin(g, "Channel 4")
need(lambda: cara.brief(g))
if not CONTROL:
    cara.do("group", "leave", g)
    need(lambda: cara.id not in base.view(g)["epoch"]["roster"])
    base.add(g, cara)
time.sleep(0.5)
base.kill()
cara.add(g, relief)
until(lambda: relief.brief(g), 60, 1)
verdict(unless(relief.brief(g) == ["Channel 4"], f"Cara has {cara.brief(g)}, and the relief {relief.brief(g)}"))
