"""I443. A desk has founded Boats for Pia's phone. A later kit is made from only its new row, Cy in Boats, as the guide
allows. There must not be two Boats. Control: the whole roster is given."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, verdict
from harness.node import Node, free_port
from harness.office import enrol_later, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")])
open_desk(desk)
port, roster = free_port(), (ROOT / "kit.csv").read_text() + "Pia,,,Boats,yes\n"
[pia] = enrol_later(desk, roster, "Pia")
need(lambda: pia.is_in("Boats"))
roster = (roster if CONTROL else roster.splitlines(True)[0]) + f"Cy,{HOST}:{port},,Boats,\n"
ok(show(provision(roster, "kit2")))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
desk.cli("group", "admit", "kit2/joins.csv")
need(lambda: cy.is_in("Boats"))
verdict(unless(cy.view("Boats")["id"] == pia.view("Boats")["id"], "Cy is in a second Boats"))
