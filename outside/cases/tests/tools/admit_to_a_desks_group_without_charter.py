"""I444. No organisation. The first roster has Boats, all phones, which the desk founds. A later kit adds Cy to it.
`group admit kit2/joins.csv` at the desk must add him. Control: in an organisation."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", CONTROL, "All"), ("Ana", False, "All")], CONTROL, "Pia,,,Boats,yes\n")
open_desk(desk)
pia, port = enrol(desk, "Pia", "--roster", "kit.csv"), free_port()
need(lambda: pia.is_in("Boats"))
roster = (ROOT / "kit.csv").read_text() + f"Cy,{HOST}:{port},,Boats,\n"
ok(provision(roster, "kit2", CONTROL, [] if CONTROL else ["--earlier", "kit"]))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
show(desk.cli("group", "admit", "kit2/joins.csv"))
verdict(unless(until(lambda: cy.is_in("Boats"), 15), "the desk that founded Boats refuses the kit's file"))
