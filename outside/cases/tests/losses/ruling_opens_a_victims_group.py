"""I51. Ana is the only admin. An officer's thief revokes her. The key rules, and Ben brings her back. She must be the
admin again, and the group must not be open to all. Control: the thief revokes Dan, who is no admin."""

import time

from harness.case import CONTROL, need, ok, show, unless, until, verdict
from harness.node import Node
from harness.office import charter, organisation

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g, victim, pal = ana.view("Team")["id"], dan if CONTROL else ana, Node("Pal")
ana.do("group", "admins", g, ana.id)
time.sleep(12)
base.do("lost", victim.id, "--since", "1s")
need(lambda: not ben.lists(g, victim))
time.sleep(3)
ben.do("org", "take", ok(charter("revoke", base.id, "--since", "6s", "--rule")))
need(lambda: (ana if CONTROL else ben).view(g)["wronged"])
(ana if CONTROL else ben).do("group", "bring-back", g)
need(lambda: cy.lists(g, victim))
is_admin = until(lambda: cy.view(g)["authority"]["admins"] == [ana.id], 20)
faults = unless(show(cy.cli("group", "add", g, pal.card())).returncode, "Cy, who is no admin, adds an outsider")
verdict(faults + unless(is_admin, "Ana is no admin"))
