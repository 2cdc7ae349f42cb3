"""I442. The roster gains Medics: Pia, who has only a phone, and Cy. Pia enrols first. The kit is made by following each
refusal's advice. The desk is not listed in Medics, and must not read it. Control: the kit is made before Pia enrols."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")])
open_desk(desk)
port = free_port()
roster = (ROOT / "kit.csv").read_text() + f"Pia,,,Medics,yes\nCy,{HOST}:{port},,Medics,\n"
(ROOT / "now.csv").write_text(roster)
if not CONTROL:
    enrol(desk, "Pia", "--roster", "now.csv")
if "--at-desk GROUP for each" in (advice := show(provision(roster, "kit2")).stderr):
    listed, remark = show(desk.cli("desk", "list")).stdout, "(a member has to add them)"
    is_shown = "Medics" in (listed.replace(f"Medics {remark}", "") if f'without "{remark}"' in advice else listed)
    ok(show(provision(roster, "kit2", words=["--at-desk", "Medics"] if is_shown else ["--not-at-desk"])))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
if "at the desk with --found" in show(desk.cli("group", "admit", "kit2/joins.csv")).stdout:
    show(desk.cli("group", "admit", "kit2/joins.csv", "--found", "Medics"))
need(lambda: cy.is_in("Medics"))
cy.send(cy.view("Medics")["id"], "for medics only")
verdict(unless(not desk.comes_to_read("for medics only", 15), "the desk is in Medics, and reads it"))
