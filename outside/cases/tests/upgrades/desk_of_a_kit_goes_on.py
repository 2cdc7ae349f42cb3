"""A kit of 0.3.0 leaves Boats, of phones, to the desk, which founds it for Pia. A second plans Medics, which nobody
has founded yet. All upgrade, and follow the changelog. Quim must get that Boats and the kit's All, and Ana one Medics.
Until the IDs are given, nobody gets a seat by a name."""

import gzip
import os

from harness import office
from harness.case import HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port

OLD, WORDS = released("0.3.0"), ["--passphrase-file", "words"]
os.environ["TIDEWATER_PHONE_PROGRAM"] = str(ROOT)
for name in ("node.js.gz", "node_bg.wasm.gz"):
    (ROOT / name).write_bytes(gzip.compress(b""))
port = {name: free_port() for name in ("Desk", "Ana")}


def provision(groups, kit, program, *words):
    rows = "".join(f"{it},{HOST}:{port[it]},{it == 'Desk'},{groups},\n" for it in port)
    phones = "Pia,,,All;Boats,yes\nQuim,,,All;Boats,yes\n"
    (ROOT / "r.csv").write_text(f"name,address,officer,groups,phone only\n{rows}{phones}")
    ok(show(run("provision", "r.csv", "--out", kit, "--charter", "relief", *WORDS, *words, program=program)))


def enrol(name, program, roster):
    office.PROGRAM, office.Node = program, lambda: Node(program=program)
    return office.enrol(desk, name, "--roster", roster)


ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
provision("All", "kit", OLD)
desk, ana = (Node(data=office.folder_of("kit", it), port=port[it], program=OLD) for it in port)
office.open_desk(desk)
pia = enrol("Pia", OLD, "r.csv")
need(lambda: pia.is_in("Boats") and ana.is_in("All"))
boats, everyone = pia.view("Boats")["id"], ana.view("All")["id"]
provision("All;Medics", "kit2", OLD)
for it in desk, ana, pia:
    it.stop()
    it.start(PROGRAM)

provision("All;Medics", "kit3", PROGRAM)
faults = unless(all(office.refuses_roster(desk, it) for it in ("r.csv", "kit3/phones.csv")), "the desk goes by names")
faults += unless(show(desk.cli("group", "admit", "kit2")).returncode, "`group admit` takes a row with no ID")
office.write_id("kit2/joins.csv", desk.found("Medics"))
desk.do("group", "admit", "kit2")
provision("All;Medics", "kit4", PROGRAM, "--group-id", f"Boats={boats}")
quim = enrol("Quim", PROGRAM, "kit4/phones.csv")
faults += unless(until(lambda: quim.is_in(boats) and quim.is_in(everyone), 40), "Quim lacks a group")
faults += unless(until(lambda: ana.is_in("Medics"), 40) and len(desk.groups()) == 3, "there is not just one Medics")
verdict(faults + unless(not desk.view(everyone)["authority"]["admins"], "an earlier group has gained admins"))
