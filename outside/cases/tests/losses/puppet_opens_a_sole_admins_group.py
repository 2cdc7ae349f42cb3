"""I45. Ana is the only admin. Her device is stolen, and the thief adds a puppet. The officer revokes with the true
time. Nobody must be added until her replacement is confirmed, which must become the admin. Control: no puppet."""

import time

from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

base, ana, ben, cy = organisation([("Base", True, "")] + [(it, False, "Team") for it in ("Ana", "Ben", "Cy")])
g, pup, pal = ana.view("Team")["id"], Node("Puppet"), Node("Pal")
ana.do("group", "admins", g, ana.id)
need(lambda: all(it.view(g)["authority"]["admins"] for it in (ben, cy)))
time.sleep(12)
lost_at = time.time()
time.sleep(4)
if not CONTROL:
    ana.add(g, pup)
time.sleep(8)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: cy.members(g) == ["Ben", "Cy"])
time.sleep(10)
say("admins_lost:", cy.view(g).get("admins_lost"))
faults = unless(show(cy.cli("group", "add", g, pal.card())).returncode, "Cy, who is no admin, adds an outsider")
new = replace(base, ana)
confirm(ben, g, new)
is_admin = until(lambda: ben.view(g)["authority"]["admins"] == [new.id], 15)
ben.send(g, "secret")
say("the outsider reads:", pal.comes_to_read("secret", 5))
verdict(faults + unless(is_admin, "the replacement is no admin, and the group is open for good"))
