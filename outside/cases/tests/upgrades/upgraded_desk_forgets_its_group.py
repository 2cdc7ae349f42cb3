"""I85. Under 0.2.0 the desk founds Boats for Pia, from a list of those with only a phone. It is upgraded, and enrols
Quim from the same list, by the upgrade's steps.
He must be put in that Boats. Control: the desk stays on 0.2.0."""

import gzip
import os

from harness import office
from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port

OLD, WORDS, port = released("0.2.0"), ["--passphrase-file", "words"], free_port()
# 0.2.0 opens no desk without these files. No browser asks for them here.
os.environ["TIDEWATER_PHONE_PROGRAM"] = str(ROOT)
for name in ("node.js.gz", "node_bg.wasm.gz"):
    (ROOT / name).write_bytes(gzip.compress(b""))


def enrol(name, program, roster="phones.csv"):
    office.PROGRAM, office.Node = program, lambda: Node(program=program)
    return office.enrol(desk, name, "--roster", roster)


(ROOT / "kit.csv").write_text(f"name,address,officer,groups\nDesk,{HOST}:{port},yes,All\n")
(ROOT / "phones.csv").write_text("name,groups,phone only\nPia,Boats,yes\nQuim,Boats,yes\n")
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "kit.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
desk = Node(data=office.folder_of("kit", "Desk"), port=port, program=OLD)
office.open_desk(desk)
pia = enrol("Pia", OLD)
need(lambda: pia.is_in("Boats"))
boats, program = pia.view("Boats")["id"], OLD if CONTROL else PROGRAM
for it in desk, pia:
    it.stop()
    it.start(program)
until(lambda: False, 3)
if not CONTROL:
    ok(run("provision", "phones.csv", "--out", "kit2", "--charter", "relief", *WORDS, "--group-id", f"Boats={boats}"))
quim = enrol("Quim", program, "phones.csv" if CONTROL else "kit2/phones.csv")
if not until(lambda: quim.is_in(boats), 10):
    show(desk.cli("desk", "joins", "joins.csv"))
    show(desk.cli("group", "admit", "joins.csv"))
verdict(unless(until(lambda: quim.is_in(boats), 5), "Quim is not in the Boats that this desk founded from this list"))
