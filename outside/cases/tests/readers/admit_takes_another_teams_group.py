"""I490. No organisation. Ana is a guest in another team's Boats, which their kit founded. Her own team's Boats is
all phones, and a later kit adds Cy to it. She runs `group admit kit2/joins.csv`, as the guide has each member do.
Cy must not be seated in the other team's group, nor read it. Control: theirs is called Rafts."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

desk, ana = organisation([("Desk", False, "All"), ("Ana", False, "All")], False, "Pia,,,Boats,yes\n")
open_desk(desk)
pia = enrol(desk, "Pia", "--roster", "kit.csv")
need(lambda: pia.is_in("Boats"))

name, port = "Rafts" if CONTROL else "Boats", {it: free_port() for it in ("Xan", "Yul", "Cy")}
rows = "".join(f"{it},{HOST}:{port[it]},{name}\n" for it in ("Xan", "Yul"))
ok(provision("name,address,groups\n" + rows, "theirs", False))
xan, yul = (Node(data=folder_of("theirs", it), port=port[it]) for it in ("Xan", "Yul"))
need(lambda: xan.is_in(name) and yul.is_in(name))
theirs = xan.view(name)["id"]
xan.add(theirs, ana)

roster = (ROOT / "kit.csv").read_text() + f"Cy,{HOST}:{port['Cy']},,Boats,\n"
ok(provision(roster, "kit2", False, ["--earlier", "kit"]))
cy = Node(data=folder_of("kit2", "Cy"), port=port["Cy"])
if show(ana.cli("group", "admit", "kit2/joins.csv")).returncode == 0:
    need(lambda: cy.is_in(theirs) and xan.lists(theirs, cy))
xan.send(theirs, "for our team only")
need(lambda: "for our team only" in ana.texts())
faults = unless(not xan.lists(theirs, cy), "Cy has a seat in the other team's Boats")
verdict(faults + unless(not cy.comes_to_read("for our team only", 4), "Cy reads the other team's messages"))
