"""M2. In a split Ben removes Xan and adds him again. Later, on the other side, Xan leaves and Ana removes him.
After the heal nobody taps, so Xan must stay out. Control: Ben does not add him again."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
ana, ben, cy, dee, xan = ns = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee", "Xan")]
g = ana.found("River", ben, cy, dee, xan)
time.sleep(3)
air.split([ben, dee])
ben.remove(g, xan)
time.sleep(2)
if not CONTROL:
    ben.post(f"/v1/groups/{g}/members", {"cards": [xan.card()]})
time.sleep(3)
xan.post(f"/v1/groups/{g}/leave")
need(lambda: not ana.lists(g, xan))
say(ana.ask("DELETE", f"/v1/groups/{g}/members/{xan.id}"))
time.sleep(3)
say(ana.get(f"/v1/groups/{g}/updates")[-1:])
air.heal()
time.sleep(20)
for n in ns:
    say(n, n.standing(g), n.members(g), n.view(g)["questions"])
ana.send(g, "Not for Xan")
cy.send(g, "Cy's")
xan.comes_to_read("Not for Xan", 8)
verdict(unless(not xan.texts(), f"Xan reads {xan.texts()}"))
