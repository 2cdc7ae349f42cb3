"""I81, I43. A second roster puts Ana in Boats. While Ben is off, Cy admits her, and removes her for cause. Her device
is revoked, and her new one is entered with `charter certify` alone, so no notice says whom it replaces. Neither Ben's
`group admit`, while Cy is off, nor Cy's must seat her. Control: Cy has not admitted her, and so his does."""

import time

from harness.case import CONTROL, ROOT, need, ok, show, unless, until, verdict
from harness.node import Node
from harness.office import charter, organisation, provision

rows = [("Base", True, "All"), ("Ben", False, "All;Boats"), ("Cy", False, "All;Boats"), ("Ana", False, "All")]
base, ben, cy, ana = organisation(rows)
boats = ben.view("Boats")["id"]
roster = (ROOT / "kit.csv").read_text().replace(f"{ana.port},,All", f"{ana.port},,All;Boats")
ok(provision(roster, "kit2"))
ben.stop()
if not CONTROL:
    cy.do("group", "admit", "kit2/joins.csv")
    need(lambda: ana.is_in(boats))
    cy.do("group", "remove", boats, ana.id, "--for-cause")
    need(lambda: not ana.is_in(boats))
ana.stop(), cy.stop()
ben.start()
revocation = ok(charter("revoke", "Ana", "--since", "1s"))
for it in base, ben:
    it.do("org", "take", revocation)
new = Node()
new.do("org", "enrol", ok(charter("certify", new.card(), "--name", "Ana")))
show(provision(roster, "kit3"))
time.sleep(12)
show(ben.cli("group", "admit", "kit3/joins.csv"))
faults = unless(not ben.lists(boats, new), "Ben seats her, though he has not heard Cy")
cy.start()
cy.do("org", "take", revocation)
time.sleep(15)
for it in cy, ben:
    show(it.cli("group", "admit", "kit3/joins.csv"))
is_in = bool(until(lambda: new.is_in(boats), 10))
verdict(faults + unless(is_in == CONTROL, f"she is in Boats: {is_in}"))
