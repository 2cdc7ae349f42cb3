"""I445. Ben's kit is lost in the post, and a kit for Cy has been handed out since. The operator follows the guide's
"If a kit is lost before it is handed out". Ben must get a folder, and `charter revoke Cy` must revoke Cy's device.
Control: Cy's kit was made before Ben's."""

import csv
import shutil

from harness.case import CONTROL, PROJECT, ROOT, ok, show, unless, verdict
from harness.office import charter, provision

ok(charter("create", "Relief"))
roster = "name,groups\n"
for name in ("Ana", "Cy", "Ben") if CONTROL else ("Ana", "Ben", "Cy"):
    roster += f"{name},Ops\n"
    ok(provision(roster, name))
[cy] = csv.DictReader((ROOT / "Cy/people.csv").read_text().splitlines())
ok(charter("revoke", "Ben", "--since", "1s"))
advice = PROJECT / "crates/tidewater/src/cli/help/provision.txt"
if not CONTROL and "delete its people's rows from `register.csv`" in advice.read_text():
    register = ROOT / "relief/register.csv"
    register.write_text("".join(it for it in register.read_text().splitlines(True) if not it.startswith("Ben,")))
else:
    for it in (ROOT / "relief/before-last-kit").iterdir():
        shutil.copy(it, ROOT / "relief")
show(provision(roster, "again"))
faults = unless(any((ROOT / "again").glob("*-ben")), "Ben gets no folder")
faults += unless(not any((ROOT / "again").glob("*-cy")), "Cy gets a second identity")
show(charter("revoke", "Cy", "--since", "1s"))
verdict(faults + unless(cy["id"] in (ROOT / "relief/revoked").read_text(), "`revoke Cy` misses Cy's device"))
