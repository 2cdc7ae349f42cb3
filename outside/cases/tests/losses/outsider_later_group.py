"""Z6. Out is of no organisation, and sees Ana's revocation in Team. Afterwards another outsider adds Out to Boats,
where the lost device has its old seat (--thief: the thief adds Out to a new group). It must read nothing. Control:
Out is in Boats before."""

import sys
import time

from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node
from harness.office import organisation

base, ana, ben = organisation([(n, n == "Base", "Team" * (n != "Base")) for n in ("Base", "Ana", "Ben")])
g, out, pal = ben.view("Team")["id"], Node("Out"), Node("Pal")
ben.add(g, out)
boats = pal.found("Boats", ana)
if CONTROL:
    pal.add(boats, out)
time.sleep(5)
base.do("lost", ana.id, "--since", "1s")
need(lambda: not out.lists(g, ana))
time.sleep(4)
if "--thief" in sys.argv:
    boats = ana.found("Orders", out)
elif not CONTROL:
    pal.add(boats, out)
time.sleep(3)
out.send(boats, "secret")
is_read = ana.comes_to_read("secret", 15)
show(out.cli("group", "show", boats))
verdict(unless(not is_read, "the revoked device reads it, and Out was not asked"))
