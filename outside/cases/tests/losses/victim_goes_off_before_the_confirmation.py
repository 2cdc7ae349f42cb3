"""I422. Ana and Dan are the admins. Ana's thief removes Dan. The loss is reported, and Dan is brought back and is the
only admin. He goes off, and then Ana's replacement is confirmed. Her new device must be an admin.
Control: Dan stays on."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.office import confirm, organisation, replace

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]


def admins(node):
    return node.view(g)["authority"]["admins"]


ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(12)
lost_at = time.time()
time.sleep(4)
ana.remove(g, dan)
need(lambda: not any(it.lists(g, dan) for it in (ben, cy)))
time.sleep(3)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not any(it.lists(g, ana) for it in (ben, cy)) and ben.view(g)["wronged"])
ana.stop()
ben.do("group", "bring-back", g)
need(lambda: dan.is_in(g) and all(dan.id in admins(it) for it in (ben, cy, dan)))
if not CONTROL:
    dan.stop()
new = replace(base, ana)
confirm(ben, g, new)
is_admin = until(lambda: new.id in admins(ben), 15)
show(ben.cli("group", "show", g))
verdict(unless(is_admin, "Ana's replacement is no admin"))
