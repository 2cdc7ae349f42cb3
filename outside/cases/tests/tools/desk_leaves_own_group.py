"""A later kit founds Medics and Boats. The desk, from the first kit, is in Medics, and must add a phone to it. Ana,
also from the first, must add it to Boats by the desk's file. Control: both groups are in the first roster."""

from harness.case import CONTROL, HOST, need, ok, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision

base, ana = organisation([("Base", 1, "All" + ";Medics" * CONTROL), ("Ana", 0, "All" + ";Medics;Boats" * CONTROL)])
port = free_port()
roster = f"""name,address,officer,groups,phone only
Base,,yes,All;Medics,
Ana,,,All;Medics;Boats,
Cy,{HOST}:{port},,All;Medics;Boats,
Pia,,,All;Medics;Boats,yes
"""
ok(show(provision(roster, "kit2")))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
for node in cy, ana:
    show(node.cli("group", "admit", "kit2/joins.csv"))
need(lambda: all(it.is_in("Medics") for it in (base, ana, cy)) and ana.is_in("Boats"))
open_desk(base)
pia = enrol(base, "Pia", "--roster", "kit2/phones.csv")
faults = unless(until(lambda: pia.is_in("Medics"), 40), "the desk is in Medics and did not add the phone")
base.do("desk", "joins", "j.csv")
show(ana.cli("group", "admit", "j.csv"))
verdict(faults + unless(until(lambda: pia.is_in("Boats"), 40), "a member does not take the desk's file"))
