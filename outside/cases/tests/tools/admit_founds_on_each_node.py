"""I83. Boats has only phones, none enrolled yet, and gains Cy, who has a laptop.
`group admit` is run on each member's node, twice. There must be one Boats. Control: once."""

from harness.case import CONTROL, HOST, ROOT, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of, organisation, provision

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All;Medics")], more="Pia,,,All;Boats,yes\n")
port = free_port()
show(provision((ROOT / "kit.csv").read_text() + f"Cy,{HOST}:{port},,All;Boats;Medics,\n", "kit2"))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
for it in [desk, ana] * (1 if CONTROL else 2):
    show(it.cli("group", "admit", "kit2/joins.csv"))
until(lambda: False, 8)
count = sum(it["name"] == "Boats" for it in cy.groups())
verdict(unless(count == 1, f"Cy is in {count} groups Boats"))
