"""J6. A stolen phone is cut off with Ben. Ana, the founder, reports it lost. The thief then takes her hazard off the
map. After the heal that is marked at Ana and Cy, who keep the hazard. Ana then adds a relief and hands over. They
must still have it. Control: no handover."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, verdict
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
last = thief.send(g, "by the thief")
need(lambda: ben.has(last))
thief.kill()
air.heal()
need(lambda: agree(g, [ana, cy, ben]) and ana.has(last) and cy.has(last))
time.sleep(8)
say("after the heal:", {it: it.markers(g) for it in (ana, cy, ben)})
assert ana.markers(g) and cy.markers(g)
ana.add(g, relief)
if not CONTROL:
    ana.do("hand-over", g, "Relief", "--hours", "8")
time.sleep(25)
say("now:", {it: it.markers(g) for it in (ana, cy, ben)})
verdict([f"{it} has lost the hazard by a thief's marked message" for it in (ana, cy) if not it.markers(g)])
