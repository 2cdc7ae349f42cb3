"""I500. Ana is cut off, and sets a marker. Ben joins meanwhile, and removes her. She is added again, and must have the
same map as the others. Control: Dee, who was there before, removes her."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, dee, eve = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee", "Eve")]
g = cy.found("Ops", ana, dee, eve)
first = ana.send(g, "Good morning")
need(lambda: all(it.has(first) for it in (cy, dee, eve)))
air.split([ana])
marker = ana.send(g, "Fire", position={"lat_e7": 5, "lon_e7": 5}, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: ana.state(g, marker) == "sent")
cy.add(g, ben)
need(lambda: ben.is_in(g) and dee.lists(g, ben))
(dee if CONTROL else ben).remove(g, ana)
need(lambda: not any(it.lists(g, ana) for it in (ben, cy, dee, eve)))
air.heal()
need(lambda: ana.standing(g) == "out" and all(it.has(marker) for it in (cy, dee, eve)), 40)
cy.add(g, ana)
need(lambda: ana.is_in(g))
is_same = until(lambda: bool(ana.markers(g)) == bool(cy.markers(g)), 15)
verdict(unless(is_same, "the marker is on Ana's map alone"))
