"""I82. The desk enrols two phones in a new group, Boats. A kit is then made from a roster of only Cy, who has a laptop
and is in Boats. There must be one Boats. Control: that roster has the phones too."""

from harness.case import CONTROL, HOST, ROOT, need, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol_later, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")])
earlier, port = (ROOT / "kit.csv").read_text() + "Pia,,,All;Boats,yes\nQuim,,,All;Boats,yes\n", free_port()
open_desk(desk)
pia, quim = enrol_later(desk, earlier, "Pia", "Quim")
need(lambda: pia.is_in("Boats") and quim.is_in("Boats"))
boats = pia.view("Boats")["id"]
roster = (earlier if CONTROL else earlier.splitlines(keepends=True)[0]) + f"Cy,{HOST}:{port},,All;Boats,\n"
show(provision(roster, "kit2"))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
show(desk.cli("group", "admit", "kit2/joins.csv"))
need(lambda: cy.is_in("All"))
until(lambda: cy.is_in(boats))
verdict(unless(cy.is_in(boats), f"two groups Boats: {pia.members(boats)} and {cy.members('Boats')}"))
