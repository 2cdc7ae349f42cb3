"""W6. Ana removes Max for cause, well before her device is stolen. The thief removes Dee. Ben's folder is put back
from a copy, and catches up. Cy restarts. The officer gives the true time. `group bring-back` at Ben must not seat
Max. Control: Ben only restarts. --steady: Cy does not restart. --away: Ben was off instead."""

import sys
import time

from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import agree
from harness.office import organisation

base, ana, ben, cy, dee, mx = organisation(
    [(n, n == "Base", "Team" * (n != "Base")) for n in ("Base", "Ana", "Ben", "Cy", "Dee", "Max")]
)
g = ben.view("Team")["id"]
time.sleep(2)
ben.stop()
ben.back_up()
if "--away" not in sys.argv:
    ben.start()
ana.do("group", "remove", g, mx.id, "--for-cause")
ana.call("PUT", f"/v1/groups/{g}/name", {"name": "Ana's name"})
need(lambda: not cy.lists(g, mx))
time.sleep(70)
lost_at = time.time()
time.sleep(3)
ana.remove(g, dee)
need(lambda: not cy.lists(g, dee))
time.sleep(1)
ana.stop()
if "--away" not in sys.argv:
    ben.stop()
    if not CONTROL:
        ben.restore()
ben.start()
if "--steady" not in sys.argv:
    cy.restart()
need(lambda: agree(g, [ben, cy]))
time.sleep(3)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana))
time.sleep(15)
names = {it.id: it.name for it in (dee, mx)}
say({n: ([names[it] for it in n.view(g)["wronged"]], n.view(g)["name"]) for n in (ben, cy)})
show(ben.cli("group", "bring-back", g))
need(lambda: dee.is_in(g))
time.sleep(2)
cy.send(g, "secret")
verdict(
    unless(not mx.comes_to_read("secret", 8), "Max, removed for cause before the loss, is back and reads")
    + unless(cy.view(g)["name"] == "Ana's name", "the name that Ana chose before the loss is undone")
)
