"""I60. Ana shares only Liaison with two outsiders. An officer's thief revokes her, and the key rules. She is
brought back
everywhere, and Out answers that she stays and runs `found`. Out's messages in her later groups must not wait.
Control: Ben, a colleague, is in Liaison too, and brings her back."""

import time

from harness.case import CONTROL, need, ok, show, unless, verdict
from harness.node import Node
from harness.office import charter, organisation

base, ana, ben = organisation([("Base", True, ""), ("Ana", False, "Team"), ("Ben", False, "Team")])
out, pal = Node("Out"), Node("Pal")
g = ana.found("Liaison", out, pal, *[ben] * CONTROL)
time.sleep(8)
base.do("lost", ana.id, "--since", "1s")
need(lambda: not ben.lists("Team", ana))
time.sleep(4)
ben.do("org", "take", ok(charter("revoke", base.id, "--since", "8s", "--rule")))
need(lambda: ben.view("Team")["wronged"])
ben.do("group", "bring-back", "Team")
need(lambda: ana.is_in("Team"))
if not out.lists(g, ana):
    ben.do("group", "bring-back", g) if CONTROL else out.add(g, ana)
need(lambda: ana.is_in(g))
time.sleep(3)
show(out.cli("group", "withdraw", g, ana.id))
show(out.cli("found", ana.id))
faults = []
for name in "Boats", "Food":
    later = ben.found(name, ana, out)
    out.send(later, name)
    is_read = ben.comes_to_read(name, 20)
    faults += unless(
        is_read, f"Out's message in {name} is held; asked about Ana: {ana.id in out.view(later)['questions']}"
    )
show(out.cli("group", "show", later))
verdict(faults)
