"""J1. Ana and Ben are admins. Ana opens the group, and later makes only herself an admin. Ben must not be one.
Control: she does not open it in between."""

import time

from harness.case import CONTROL, unless, verdict
from harness.node import Node

ana, ben, cy = [Node(it) for it in ("Ana", "Ben", "Cy")]
g = ana.found("Ops", ben, cy)
for chosen in [[ana, ben]] + [[]] * (not CONTROL) + [[ana]]:
    ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [it.id for it in chosen]})
    time.sleep(3)
status, _ = ben.ask("DELETE", f"/v1/groups/{g}/members/{cy.id}")
verdict(unless(ana.view(g)["authority"]["admins"] == [ana.id], f"Ben is an admin again; his removal gave {status}"))
