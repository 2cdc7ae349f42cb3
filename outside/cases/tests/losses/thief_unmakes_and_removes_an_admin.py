"""I220. Ana and Dan are the admins. Ana's thief takes Dan off that list, and removes him. After the revocation Ben, who
is no admin, must not be able to add anyone. Control: the thief only removes Dan."""

import time

from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node
from harness.office import organisation

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(12)
lost_at = time.time()
time.sleep(4)
if not CONTROL:
    ana.do("group", "admins", g, ana.id)
ana.remove(g, dan)
time.sleep(7)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana) and ben.view(g)["wronged"])
time.sleep(10)
verdict(unless(show(ben.cli("group", "add", g, Node("Pal").card())).returncode, "anyone can add"))
