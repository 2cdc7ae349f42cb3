"""I63. As I49: Ana and Dan are the admins, and Ana's thief removes Dan. Her replacement is confirmed before Dan is
brought back. Dan must be an admin again. Control: she chooses him by hand."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import confirm, organisation, replace

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(12)
lost_at = time.time()
time.sleep(4)
ana.remove(g, dan)
time.sleep(4)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana) and ben.view(g)["wronged"])
time.sleep(6)
new = replace(base, ana)
confirm(ben, g, new)
time.sleep(5)
new.do("group", "bring-back", g)
need(lambda: dan.is_in(g))
if CONTROL:
    new.do("group", "admins", g, new.id, dan.id)
verdict(unless(until(lambda: dan.id in cy.view(g)["authority"]["admins"], 20), "the thief has unmade Dan for good"))
