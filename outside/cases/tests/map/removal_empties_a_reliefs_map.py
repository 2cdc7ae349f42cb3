"""I75. HQ is cut off. Ben marks a hazard, and adds a relief, to whom Lead hands over. Later HQ reports Lead's phone
lost. After the heal the relief must still have Ben's hazard, as all others do. Control: Ben hands over."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, verdict
from harness.handover import hand, quotes
from harness.node import Node, agree

air = Air()
hq, ben, lead, relief = [Node(it, air) for it in ("HQ", "Ben", "Lead", "Relief")]
g = hq.found("Ops", ben, lead)
ben.do("map", "mark", g, "29.75,-95.36", "Live wire")
need(lambda: hq.markers(g) and lead.markers(g))
air.split([hq])
ben.add(g, relief)
need(lambda: agree(g, [ben, lead, relief]))
h = hand(g, ben if CONTROL else lead, [relief])
need(lambda: relief.markers(g))
time.sleep(3)
lead.kill()
time.sleep(3)
hq.post(f"/v1/people/{lead.id}/lost")
air.heal()
need(lambda: agree(g, [hq, ben, relief]) and not relief.lists(g, lead))
time.sleep(20)
say("the relief opens it again:", quotes(g, relief, h))
verdict([f"{it}'s map has lost Ben's hazard" for it in (hq, ben, relief) if not it.markers(g)])
