"""I520. No organisation. Our desk also enrols Pia, a phone of another team, from that team's list, which has her in
their Medical. Our Doc runs the desk's file, for our own Ana. Pia must not be seated in our Medical, nor read it.
Control: their group is called Clinic."""

from harness.case import CONTROL, HOST, need, ok, show, unless, until, verdict
from harness.node import free_port
from harness.office import enrol, open_desk, organisation, provision, refuses_roster

desk, doc, eve = organisation(
    [("Desk", 0, "All"), ("Doc", 0, "Medical;All"), ("Eve", 0, "Medical")], False, "Ana,,,All;Medical,yes\n"
)
name, ours = "Clinic" if CONTROL else "Medical", doc.view("Medical")["id"]
rows = "".join(f"{it},{HOST}:{free_port()},{name},\n" for it in ("Xan", "Yul"))
ok(provision(f"name,address,groups,phone only\n{rows}Pia,,{name},yes\n", "theirs", False))
open_desk(desk)
assert refuses_roster(desk, "theirs.csv")
ana, pia = enrol(desk, "Ana", "--roster", "kit.csv"), enrol(desk, "Pia", "--roster", "theirs/phones.csv")
ok(show(desk.cli("desk", "joins", "j.csv")))
ok(show(doc.cli("group", "admit", "j.csv")))
need(lambda: doc.lists(ours, ana))
until(lambda: doc.lists(ours, pia), 3)
doc.send(ours, "for our team only")
need(lambda: "for our team only" in eve.texts())
until(lambda: pia.ask("POST", f"/v1/groups/{ours}/accept")[0] == 200, 3)
faults = unless(not doc.lists(ours, pia), "the other team's Pia has a seat in our Medical")
verdict(faults + unless(not pia.comes_to_read("for our team only", 4), "Pia reads our messages"))
