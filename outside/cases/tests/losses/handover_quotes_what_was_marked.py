"""I70. A stolen phone, cut off with Ben, is reported lost. The thief takes a hazard off, marks a ford and gives an
order. After the heal Ben marks all that, and his map is right. He then hands over to a relief, who must get none of it,
and the members' map. Control: Cy, who had the removal first, hands over."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand, quotes
from harness.node import Node, agree

air = Air()
ana, cy, ben, thief, relief = [Node(it, air) for it in ("Ana", "Cy", "Ben", "Stolen", "Relief")]
g = ana.found("Ops", cy, ben, thief)
wire = ana.do("map", "mark", g, "29.75,-95.36", "Live wire")
need(lambda: all(it.markers(g) for it in (cy, ben, thief)))
air.split([ben, thief])
ana.post(f"/v1/people/{thief.id}/lost")
need(lambda: agree(g, [ana, cy]) and not cy.lists(g, thief))
thief.do("map", "unmark", g, wire)
thief.do("map", "mark", g, "29.7,-95.3", "Fake ford")
last = thief.send(g, "Fake order", acknowledge="everyone")
need(lambda: ben.has(last))
thief.kill()
air.heal()
need(lambda: agree(g, [ana, cy, ben]) and ana.has(last) and cy.has(last))
time.sleep(5)
say({it: it.markers(g) for it in (ana, cy, ben)}, "marked at Ben:", ben.texts("marked"))
sharer = cy if CONTROL else ben
sharer.add(g, relief)
quoted = quotes(g, relief, hand(g, sharer, [relief]))
until(lambda: relief.markers(g) == ["Live wire"], 15)
verdict(
    unless("Fake order" not in quoted, f"the handover has {quoted}")
    + unless("Fake ford" not in relief.markers(g), "the thief's marker is on the relief's map")
    + unless("Live wire" in relief.markers(g), "the relief's map lacks the hazard")
)
