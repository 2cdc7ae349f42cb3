"""I424. Lou founds a group with the outsider Pat, and Ana. Lou's device is lost, and the officer's --since is generous.
Ana is asked about Pat, and lets him stay. Lou's replacement then adds Cy. Cy's message must not wait for a tap about
that.
Control: --since is exact."""

import time

from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

chief, lou, ana, cy = organisation([(it, it == "Chief", "Ops") for it in ("Chief", "Lou", "Ana", "Cy")])
pat = Node("Pat")
g = lou.found("Liaison", pat, ana)
time.sleep(16)
lou.stop()
time.sleep(2)
chief.do("lost", "Lou", "--since", "3s" if CONTROL else "1h")
need(lambda: not ana.lists(g, lou))
time.sleep(8)
show(ana.cli("group", "withdraw", g, "Pat"))
new = replace(chief, lou)
confirm(ana, g, new)
time.sleep(5)
new.add(g, cy)
time.sleep(5)
faults = []
for it in new, cy:
    it.cli("send", g, f"from {it}")
    faults += unless(pat.comes_to_read(f"from {it}", 10), f"{it}'s message waits for an answer about Pat")
show(cy.cli("group", "show", g))
verdict(faults)
