"""M4. All are out after two yeses. Ana and Ben each run `group let-in River`, naming nobody. Then Ana names the
rest, which must make one group. Control: she names them at once."""

import time

from harness.air import Air
from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node, agree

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

if not CONTROL:
    for n in ana, ben:
        show(n.cli("group", "let-in", "River"))
        time.sleep(12)
r = show(ana.cli("group", "let-in", "River", "Ben", "Cy", "Dee"))
good = until(lambda: agree(g, ns[:4]), 20)
verdict(unless(good, "not one group"))
