"""I483. Ana and Dan are the admins. Ana's thief removes Dan. He is brought back while he is on, and then loses his
disk. Ana's replacement is confirmed with everyone in reach, and must be an admin. Control: Dan is only restarted."""

import time

from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(8)
lost_at = time.time()
time.sleep(4)
dan.stop()
ana.remove(g, dan)
time.sleep(3)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana) and ben.view(g)["wronged"])
ana.stop(), dan.start()
time.sleep(5)
ben.do("group", "bring-back", g)
until(lambda: dan.id in ben.view(g)["authority"]["admins"], 6)
new = replace(base, ana)
dan.stop()
if not CONTROL:
    dan.wipe()
dan.start()
need(lambda: dan.is_in(g))
confirm(ben, g, new)
is_admin = until(lambda: new.id in ben.view(g)["authority"]["admins"], 20)
say(dan.view(g)["authority"])
show(new.cli("group", "add", g, Node("Pal").card()))
verdict(unless(is_admin, "Ana's replacement is no admin"))
