"""I83. Boats has only phones, none enrolled yet, and gains Cy, who has a laptop. `group admit` asks for --found.
The same command is then run on the next member's node, for its groups. There must be one Boats. Control: the second
run has no --found."""

from harness.case import CONTROL, HOST, ROOT, say, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All;Medics")], more="Pia,,,All;Boats,yes\n")
port = free_port()
show(provision((ROOT / "kit.csv").read_text() + f"Cy,{HOST}:{port},,All;Boats;Medics,\n", "kit2"))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
line = ["group", "admit", "kit2/joins.csv"]
more = ["--found", "Boats"] * ("--found" in show(desk.cli(*line)).stdout)
show(desk.cli(*line, *more))
show(ana.cli(*line))
if not CONTROL:
    show(ana.cli(*line, *more))
until(lambda: False, 8)
say([it.read_text() for it in (ROOT / "kit2").glob("found*")])
count = sum(it["name"] == "Boats" for it in cy.groups())
verdict(unless(count == 1, f"Cy is in {count} groups Boats"))
