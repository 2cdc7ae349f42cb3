"""I442. The roster gains Medics: Pia, who has only a phone, and Cy. Pia comes to the desk before the kit is made, and
again after. The desk is not listed in Medics, and must not read it. Control: she comes only after."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision, refuses_roster

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")])
open_desk(desk)
port = free_port()
roster = (ROOT / "kit.csv").read_text() + f"Pia,,,Medics,yes\nCy,{HOST}:{port},,Medics,\n"
(ROOT / "now.csv").write_text(roster)
assert CONTROL or refuses_roster(desk, "now.csv")
ok(show(provision(roster, "kit2")))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
pia = enrol(desk, "Pia", "--roster", "kit2/phones.csv")
desk.do("desk", "joins", "left.csv")
show(desk.cli("group", "admit", "left.csv"))
cy.do("group", "admit", "left.csv")
need(lambda: pia.is_in("Medics"))
need(lambda: cy.is_in("Medics"))
cy.send(cy.view("Medics")["id"], "for medics only")
verdict(unless(not desk.comes_to_read("for medics only", 15), "the desk is in Medics, and reads it"))
