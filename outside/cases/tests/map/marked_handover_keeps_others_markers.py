"""I75. HQ is cut off, and reports Lead's phone lost. That phone then marks a ford, and hands over to a relief whom Ben
adds. After the heal the relief must have Ben's hazard, and not the ford. Control: no ford, and Ben hands over."""

import time

from harness.air import Air
from harness.case import CONTROL, need, verdict
from harness.handover import hand
from harness.node import Node, agree

air = Air()
hq, ben, lead, relief = [Node(it, air) for it in ("HQ", "Ben", "Lead", "Relief")]
g = hq.found("Ops", ben, lead)
ben.do("map", "mark", g, "29.75,-95.36", "Live wire")
need(lambda: hq.markers(g) and lead.markers(g))
air.split([hq])
hq.post(f"/v1/people/{lead.id}/lost")
need(lambda: not hq.lists(g, lead))
if not CONTROL:
    lead.do("map", "mark", g, "29.7,-95.3", "Fake ford")
ben.add(g, relief)
need(lambda: agree(g, [ben, lead, relief]))
hand(g, ben if CONTROL else lead, [relief])
need(lambda: relief.markers(g))
lead.kill()
air.heal()
need(lambda: agree(g, [hq, ben, relief]) and not relief.lists(g, lead))
time.sleep(10)
verdict([f"{it}'s map has {it.markers(g)}" for it in (hq, ben, relief) if it.markers(g) != ["Live wire"]])
