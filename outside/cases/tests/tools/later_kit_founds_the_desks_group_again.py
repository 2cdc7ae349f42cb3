"""I42. Boats has only phones, so the desk founds it. The whole roster is given again with Cy, who has a laptop, in
Boats (--known: with Ana, of the first kit, in it). There must be one Boats, or a word that there are two. Control:
the first roster has someone with a folder in Boats."""

import sys

from harness.case import CONTROL, HOST, ROOT, need, say, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

desk, ana = organisation(
    [("Desk", True, "All;Boats" if CONTROL else "All"), ("Ana", False, "All")],
    more="Pia,,,All;Boats,yes\nQuim,,,All;Boats,yes\n",
)
open_desk(desk)
pia, quim = (enrol(desk, it, "--roster", "kit.csv") for it in ("Pia", "Quim"))
need(lambda: pia.is_in("Boats") and quim.is_in("Boats"))
boats, roster, port = pia.view("Boats")["id"], (ROOT / "kit.csv").read_text(), free_port()
if "--known" in sys.argv:
    show(provision(roster.replace(f"{ana.port},,All", f"{ana.port},,All;Boats"), "kit2"))
    new = ana
else:
    show(provision(roster + f"Cy,{HOST}:{port},,All;Boats,\n", "kit2"))
    new = Node(data=folder_of("kit2", "Cy"), port=port)
for it in desk, ana:
    show(it.cli("group", "admit", "kit2/joins.csv"))
until(lambda: new.is_in("All") and new.is_in("Boats"))
say([it for it in new.cli("doctor").stdout.splitlines() if "kit" in it or "Boats" in it])
pia.send(boats, "Leave the river")
is_read = new.comes_to_read("Leave the river", 15)
verdict(unless(is_read or not new.view("Boats"), f"two groups Boats: {pia.members(boats)} and {new.members('Boats')}"))
