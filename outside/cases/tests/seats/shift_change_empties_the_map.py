"""J3. Cara places a hazard and leaves. Base adds a relief, hands over, and leaves. The relief adds Cara again and
hands over to her. No fault. Both must have the hazard, which nobody ended. Control: Base stays."""

import time

from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node

base, cara, relief = Node("Base"), Node("Cara"), Node("Relief")
g = base.found("River", cara)
cara.do("map", "mark", g, "29.75,-95.36", "Live wire")
base.pin(g, "Channel 4")
need(lambda: base.markers(g) and cara.brief(g))
cara.do("group", "leave", g)
need(lambda: not base.lists(g, cara))
base.add(g, relief)
handover = base.do("hand-over", g, "Relief", "--hours", "8")
need(lambda: relief.has(handover) and relief.brief(g))
relief.do("shared", g, handover)
if not CONTROL:
    base.do("group", "leave", g)
    need(lambda: not relief.lists(g, base))
relief.add(g, cara)
time.sleep(5)
until(lambda: cara.markers(g), 30, 1)
show(relief.cli("hand-over", g, "Cara", "--hours", "8"))
time.sleep(3)
say({n: (n.markers(g), n.brief(g)) for n in (cara, relief)})
show(cara.cli("map", "show", g))
verdict(unless(cara.markers(g) == ["Live wire"], f"Cara's map has {cara.markers(g)}, the relief's {relief.markers(g)}"))
