"""M3. In a split Ana removes Xan in Ben's sight, and the sides remove each other. Both say yes, and Xan lets
everyone in. Ben's tap that names nobody must not let Xan read. Control: Ben does not tap."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import Node

air = Air()
ana, ben, cy, dee, xan = ns = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee", "Xan")]
g = ana.found("River", ben, cy, dee, xan)
G = f"/v1/groups/{g}"
time.sleep(3)
air.split([cy, dee])
for w in xan, cy, dee:
    ana.remove(g, w)
    time.sleep(1)
for w in ana, ben:
    cy.remove(g, w)
time.sleep(3)
air.split([xan])  # He could vouch to Cy for her removal, and she would not be asked.
need(lambda: ana.view(g)["other_side"] and cy.view(g)["other_side"])
for n, i in [(n, n.view(g)["other_side"]["id"]) for n in (ana, cy)]:
    n.ask("POST", G + "/other-side", {"id": i, "take": True})
time.sleep(3)
air.heal()
time.sleep(8)
if not xan.view(g)["waiting_list"]:
    xan.restart()
    time.sleep(6)
say(xan.ask("POST", G + "/waiting-list", {"people": [n.id for n in ns]}))
need(lambda: xan.id in ben.view(g)["doubted"])
time.sleep(5)
if not CONTROL:
    show(ben.cli("group", "let-in", "River"))
    time.sleep(5)
for n in ns[:4]:
    say(n.ask("POST", G + "/messages", {"text": n.name}))
time.sleep(6)
say(ben.texts())
verdict(unless(not xan.texts(), f"Xan reads {xan.texts()}"))
