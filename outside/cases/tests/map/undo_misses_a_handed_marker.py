"""I74. A relief has a hazard from a handover, and is cut off with a stolen phone, which is reported lost. The thief
takes the hazard off. After the heal it must be on the relief's map again. Control: it is marked after the relief's
join."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import hand
from harness.node import Node, agree

air = Air()
ana, cy, thief, relief = [Node(it, air) for it in ("Ana", "Cy", "Stolen", "Relief")]
g = ana.found("Ops", cy, thief, *[relief] * CONTROL)
wire = ana.do("map", "mark", g, "29.75,-95.36", "Live wire")
if not CONTROL:
    need(lambda: cy.markers(g))
    ana.add(g, relief)
    hand(g, ana, [relief])
need(lambda: all(it.markers(g) for it in (cy, thief, relief)) and agree(g, [ana, thief, relief]))
air.split([thief, relief])
ana.post(f"/v1/people/{thief.id}/lost")
need(lambda: not cy.lists(g, thief))
thief.do("map", "unmark", g, wire)
need(lambda: not relief.markers(g))
thief.kill()
air.heal()
need(lambda: agree(g, [ana, cy, relief]))
verdict(unless(until(lambda: relief.markers(g), 25, 1), f"the relief's map is empty, and Ana's has {ana.markers(g)}"))
