"""I492. Ben's kit, which was to found Boats, is lost. Cy's later kit, also with Boats, has been handed out. The
operator follows the guide's second way, and Cy is added to the Boats that is made again. Cy's `doctor` must not
say that Boats still waits for `group admit`. Control: no kit is lost."""

import csv

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, organisation, provision


def take_out(file, name):
    """Deletes that row, and Boats wherever a column `groups` has it."""
    reader = csv.DictReader((ROOT / file).read_text().splitlines())
    rows = [it for it in reader if it["name"] != name]
    with open(ROOT / file, "w", newline="") as text:
        writer = csv.DictWriter(text, reader.fieldnames)
        writer.writeheader()
        writer.writerows({column: "" if it == "Boats" else it for column, it in row.items()} for row in rows)


organisation([("Base", True, "All")])
roster, port = (ROOT / "kit.csv").read_text(), {it: free_port() for it in ("Ben", "Cy")}
for name in port:
    roster += f"{name},{HOST}:{port[name]},,Boats,\n"
    ok(provision(roster, name))
cy = Node(data=folder_of("Cy", "Cy"), port=port["Cy"])
if not CONTROL:
    ok(charter("revoke", "Ben", "--since", "1s"))
    take_out("relief/register.csv", "Ben")
    take_out("relief/groups.csv", "Boats")
    ok(provision(roster, "again"))
ben = Node(data=folder_of("Ben" if CONTROL else "again", "Ben"), port=port["Ben"])
need(lambda: ben.is_in("Boats"))
ben.do("group", "admit", "Cy/joins.csv" if CONTROL else "again/joins.csv")
need(lambda: cy.is_in("Boats"))
is_quiet = until(lambda: "group admit" not in cy.cli("doctor").stdout, 15, 1)
show(cy.cli("doctor"))
verdict(unless(is_quiet, "Cy is in Boats, and `doctor` says that it waits"))
