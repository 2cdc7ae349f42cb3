"""I40. A second kit (--no-charter: the only one) has a group Boats, of Ana and Ben.
The officer at the desk has a private group that is called Boats
too, and enrols Luis's phone into it by hand. Pia is then enrolled from the roster. She must be placed in the roster's
Boats, and read nothing of the private one. --renamed: that has been renamed by then. Control: Luis is not enrolled."""

import sys

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

if "--no-charter" in sys.argv:
    rows = [("Desk", False, ""), ("Cy", False, ""), ("Ana", False, "Boats"), ("Ben", False, "Boats")]
    desk, cy, ana, ben = organisation(rows, False, "Pia,,,Boats,yes\n")
    roster = "kit.csv"
else:
    desk, cy = organisation([("Desk", True, ""), ("Cy", False, "")])
    ports, roster = {it: free_port() for it in ("Ana", "Ben")}, "kit2/phones.csv"
    rows = "".join(f"{it},{HOST}:{ports[it]},,Boats,\n" for it in ports) + "Pia,,,Boats,yes\n"
    ok(provision((ROOT / "kit.csv").read_text() + rows, "kit2"))
    ana, ben = (Node(data=folder_of("kit2", it), port=ports[it]) for it in ports)
    need(lambda: ben.is_in("Boats"))
boats, private = ana.view("Boats")["id"], desk.found("Boats", cy)
open_desk(desk)
if not CONTROL:
    enrol(desk, "Luis", "--group", "Boats")
if "--renamed" in sys.argv:
    desk.do("group", "rename", private, "Command")
pia = enrol(desk, "Pia", "--roster", roster)
show(desk.cli("desk", "list"))
[placed] = desk.get("/v1/desk/enrolments")[-1]["groups"]
pia.comes_to_read("nothing", 4)
cy.send(private, "secret")
faults = unless(placed["id"] in (boats, None), "Pia is placed in the private group")
verdict(faults + unless(not pia.comes_to_read("secret", 8), "Pia reads the private group"))
