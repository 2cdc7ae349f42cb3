"""I82. After the first kit the roster gains Pia and Quim, with only phones, in a new group Boats. They enrol,
and the desk founds Boats. Then Cy, with a laptop, is put in Boats. There must be one Boats."""

from harness.case import HOST, ROOT, need, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol_later, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")])
roster, port = (ROOT / "kit.csv").read_text() + "Pia,,,All;Boats,yes\nQuim,,,All;Boats,yes\n", free_port()
open_desk(desk)
pia, quim = enrol_later(desk, roster, "Pia", "Quim")
need(lambda: pia.is_in("Boats") and quim.is_in("Boats"))
boats = pia.view("Boats")["id"]
roster += f"Cy,{HOST}:{port},,All;Boats,\n"
show(provision(roster, "kit2"))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
show(desk.cli("group", "admit", "kit2/joins.csv"))
until(lambda: cy.is_in("All") and cy.is_in("Boats"))
pia.send(boats, "Leave the river")
is_read = cy.comes_to_read("Leave the river", 12)
verdict(unless(is_read, f"two groups Boats: {pia.members(boats)} and {cy.members('Boats')}"))
