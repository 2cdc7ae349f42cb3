"""I76. HQ is cut off, and its clock is two minutes slow. Lead restarts and marks a hazard, which is saved. HQ then
removes him without cause. After the heal his camp must still have it. Control: HQ's clock is right."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
hq, ben, cy, lead = [Node(it, air, shim=it == "HQ") for it in ("HQ", "Ben", "Cy", "Lead")]
g = hq.found("Ops", ben, cy, lead)
if not CONTROL:
    hq.set_clock(-120)
first = lead.send(g, "On our way")
need(lambda: hq.has(first))
air.split([hq])
lead.restart()
wire = lead.do("map", "mark", g, "29.75,-95.36", "Live wire")
need(lambda: lead.state(g, wire) == "saved")
time.sleep(3)
hq.remove(g, lead)
air.heal()
need(lambda: agree(g, [hq, ben, cy]) and not ben.lists(g, lead))
time.sleep(12)
verdict(unless(ben.markers(g), "the hazard is off Ben's map"))
