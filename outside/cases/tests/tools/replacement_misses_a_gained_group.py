"""I81. A second roster puts Ana in Boats. Her device is lost before anyone has run `group admit`. It is revoked, her
new one is entered with `charter certify`, and the roster is given again, as provision's note says for groups that she
did not have. She must get Boats. Control: the first roster to put her in Boats comes after the loss."""

import time

from harness.case import CONTROL, ROOT, ok, say, show, unless, until, verdict
from harness.office import charter, confirm, organisation, provision, replace

base, ben, ana = organisation([("Base", True, "All;Boats"), ("Ben", False, "All;Boats"), ("Ana", False, "All")])
roster = (ROOT / "kit.csv").read_text().replace(f"{ana.port},,All", f"{ana.port},,All;Boats")
if not CONTROL:
    ok(provision(roster, "kit2"))
ana.stop()
time.sleep(3)
base.do("org", "take", ok(charter("revoke", "Ana", "--since", "1s")))
new = replace(base, ana)
confirm(ben, ben.view("All")["id"], new)
show(provision(roster, "kit3"))
new.do("org", "enrol", ok(charter("certify", new.card(), "--name", "Ana")))
show(provision(roster, "kit4"))
for it in sorted(ROOT.glob("kit*/joins.csv")):
    show(ben.cli("group", "admit", it))
is_in = until(lambda: new.is_in("Boats"), 12)
say("on offer in Boats:", ben.view("Boats")["replacements"])
verdict(unless(is_in, "the roster has Ana in Boats, and no kit or offer gives her the seat"))
