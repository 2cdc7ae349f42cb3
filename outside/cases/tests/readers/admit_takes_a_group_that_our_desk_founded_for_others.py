"""I521. No organisation. Our second desk, Lent, enrols another team's phones from their list, and so is in their
Boats. Our own Boats is founded by our first desk. A later kit adds Cy to ours, and each member runs `group admit`,
Lent first. Cy must not be seated in the other team's group. Control: theirs is called Rafts."""

from harness.case import CONTROL, HOST, ROOT, need, ok, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk, organisation, provision, refuses_roster

desk, lent = organisation([("Desk", False, "All"), ("Lent", False, "All")], False, "Pia,,,Boats,yes\n")
open_desk(desk)
open_desk(lent)
pia = enrol(desk, "Pia", "--roster", "kit.csv")
name = "Rafts" if CONTROL else "Boats"
ok(provision(f"name,groups,phone only\nHost,,\nXan,{name},yes\nYul,{name},yes\n", "theirs", False, ["--desk", "Host"]))
assert refuses_roster(lent, "theirs.csv")
host = Node(data=folder_of("theirs", "Host"))
host.add(host.view(name)["id"], lent)
xan = enrol(lent, "Xan", "--roster", "theirs/phones.csv")
need(lambda: pia.is_in("Boats") and xan.is_in(name))
theirs, port = xan.view(name)["id"], free_port()

ok(provision((ROOT / "kit.csv").read_text() + f"Cy,{HOST}:{port},,Boats,\n", "kit2", False, ["--earlier", "kit"]))
cy = Node(data=folder_of("kit2", "Cy"), port=port)
show(lent.cli("group", "admit", "kit2/joins.csv"))
is_in = until(lambda: xan.lists(theirs, cy), 5)
xan.send(theirs, "for our team only")
faults = unless(not is_in, "Cy has a seat in the other team's Boats")
desk.do("group", "admit", "kit2/joins.csv")
faults += unless(until(lambda: cy.is_in(pia.view("Boats")["id"]), 40), "Cy is not in our Boats")
verdict(faults + unless(not cy.comes_to_read("for our team only", 4), "Cy reads the other team's messages"))
