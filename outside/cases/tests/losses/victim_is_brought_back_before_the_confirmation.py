"""I422. Ana and Dan are the admins. Ana's thief removes Dan, who is off. The field guide's steps follow in order:
report, bring back, enrol, confirm. Ana's new device must be an admin, and somebody in reach must be able to add and
remove.
Control: the replacement is confirmed before Dan is brought back."""

import time

from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, dan.id)
time.sleep(12)
lost_at = time.time()
time.sleep(4)
dan.stop()
ana.remove(g, dan)
time.sleep(7)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana) and ben.view(g)["wronged"])
ana.stop()
time.sleep(6)
if not CONTROL:
    ben.do("group", "bring-back", g)
    time.sleep(6)
new = replace(base, ana)
confirm(ben, g, new)
is_admin = until(lambda: new.id in ben.view(g)["authority"]["admins"], 20)
if CONTROL:
    time.sleep(3)
    say("offered:", [len(it.view(g).get("wronged", [])) for it in (ben, new)])
    show(new.cli("group", "bring-back", g)).returncode and show(ben.cli("group", "bring-back", g))
    time.sleep(8)
show(ben.cli("group", "show", g))
refusals = [show(it.cli("group", "add", g, Node("Pal").card())).returncode for it in (new, ben, cy)]
verdict(unless(is_admin, "Ana's replacement is no admin") + unless(not all(refusals), "nobody in reach can add"))
