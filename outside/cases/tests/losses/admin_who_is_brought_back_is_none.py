"""I49. Ana and Dan are the admins. Ana's thief removes Dan, and does nothing else. The officer revokes with the true
time, and Ben brings Dan back. Dan must be an admin again. Control: the thief also takes him off the list of admins."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(12)
lost_at = time.time()
time.sleep(4)
if CONTROL:
    ana.do("group", "admins", g, ana.id)
ana.remove(g, dan)
time.sleep(7)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana) and ben.view(g)["wronged"])
time.sleep(6)
ben.do("group", "bring-back", g)
need(lambda: dan.is_in(g))
until(lambda: dan.id in dan.view(g)["authority"]["admins"], 15)
faults = unless(not show(dan.cli("group", "add", g, Node("Pal").card())).returncode, "Dan can add nobody")
confirm(ben, g, replace(base, ana))
time.sleep(5)
verdict(faults + unless(dan.id in ben.view(g)["authority"]["admins"], "the thief has unmade Dan for good"))
