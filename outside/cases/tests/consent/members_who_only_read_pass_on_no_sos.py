"""I1008. Ana puts her colleagues Ben and Cy in Medical, which so needs no accepting. They only read there. In a split
Ana adds Dee, while on the other side Cal pins a brief and calls for help. Both are saved. Cal's battery dies, Ana
goes off, and the split heals. Dee is now with Ben and Cy, who both have the open SOS and the brief. She must get
them.

Control: Ben has once written a word in Medical.
"""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.teams import people, ringing, settle, team

air = Air()
ana, ben, cy, cal, dee = people("Ana", "Ben", "Cy", "Cal", "Dee", air=air)
team("River", ana, ben, cy)
g = team("Medical", ana, cal)
ana.post(f"/v1/groups/{g}/members", {"cards": [ben.card(), cy.card()]})
need(lambda: all(it.is_in(g) and not it.view(g)["is_request"] for it in (ben, cy)))
settle(g, ana, ben, cy, cal)
if CONTROL:
    ben.send(g, "Here")
time.sleep(3)
air.split([ana, dee])
ana.add(g, dee)
pin = cal.pin(g, "The bridge is closed")
call = cal.post("/v1/sos", {})["id"]
need(lambda: cal.state(g, pin) == "saved" and call in ringing(ben) and call in ringing(cy))
cal.kill()
ana.stop()
air.heal()
settle(g, ben, cy, dee)
until(lambda: call in ringing(dee) and dee.brief(g), 90, 1)
for node in (ben, cy, dee):
    say(node, "has the brief", node.brief(g), "and", len(node.get("/v1/sos")), "open SOS")
verdict(unless(call in ringing(dee), "Dee lacks the open SOS") + unless(dee.brief(g), "Dee lacks the brief"))
