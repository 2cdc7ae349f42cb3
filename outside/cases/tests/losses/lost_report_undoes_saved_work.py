"""I76. HQ is cut off. Lead marks a hazard, pins a brief and cancels an order, and all is saved. His phone then dies.
Later HQ reports it lost. After the heal his camp must still have all three. Control: HQ removes him without cause."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
hq, ben, cy, lead = [Node(it, air) for it in ("HQ", "Ben", "Cy", "Lead")]
g = hq.found("Ops", ben, cy, lead)
G = f"/v1/groups/{g}"
lead.pin(g, "Staging is at the school")
order = lead.send(g, "Cross the bridge", acknowledge="everyone")
need(lambda: hq.has(order))
air.split([hq])
lead.do("map", "mark", g, "29.75,-95.36", "Live wire")
lead.pin(g, "The school is flooded")
last = lead.post(G + "/messages", lead.get(f"{G}/messages/{order}/correction")["withdrawal"])["id"]
need(lambda: lead.state(g, last) == "saved")
lead.kill()
time.sleep(10)
hq.remove(g, lead) if CONTROL else hq.post(f"/v1/people/{lead.id}/lost")
air.heal()
need(lambda: agree(g, [hq, ben, cy]) and not ben.lists(g, lead))
time.sleep(20)
answer = ben.ask("POST", f"{G}/messages/{order}/acknowledge")
verdict(
    unless(ben.markers(g), "the hazard is off Ben's map")
    + unless(ben.brief(g) == ["The school is flooded"], f"Ben's brief is {ben.brief(g)}")
    + unless(answer[0] == 409, "Ben can acknowledge the cancelled order")
)
