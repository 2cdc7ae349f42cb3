"""I41. The kit has Boats, of Ana and Ben, and there is no organisation. Pia comes later, with only a phone,
on a roster of only the new rows, as the guide allows. The desk must not found a second Boats for her. Control: the
roster is whole."""

from harness.case import CONTROL, ROOT, run, show, unless, verdict
from harness.office import admit_with_id, enrol, open_desk, organisation

desk, ana, ben = organisation([("Desk", False, ""), ("Ana", False, "Boats"), ("Ben", False, "Boats")], False)
boats, rows = ana.view("Boats")["id"], (ROOT / "kit.csv").read_text().splitlines(True)
(ROOT / "kit2.csv").write_text("".join(rows if CONTROL else rows[:1]) + "Pia,,,Boats,yes\n")
show(run("provision", "kit2.csv", "--out", "kit2", "--earlier", "kit"))
open_desk(desk)
pia = enrol(desk, "Pia", "--roster", "kit2/phones.csv")
show(desk.cli("desk", "list"))
if not show(desk.cli("desk", "joins", "left.csv")).returncode:
    admit_with_id(ana, "left.csv", boats)
pia.comes_to_read("nothing", 5)
ana.send(boats, "Leave the river")
seen = [(it["name"], pia.members(it["id"])) for it in pia.groups()]
verdict(unless(pia.comes_to_read("Leave the river", 15), f"Pia is in {seen}, and reads nothing of the real Boats"))
