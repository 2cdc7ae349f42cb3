"""I344. Under 0.2.0, `charter revoke Ana` prints a notice. Her device turns up, so no node is given that. After the
upgrade a kit is made, and its newcomer starts. Ana must not be put out unasked. Control: 0.2.0 makes that kit."""

import time

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of

OLD, WORDS = released("0.2.0"), ["--passphrase-file", "words"]
port = {it: free_port() for it in ("Base", "Ana", "Ben", "Dee")}
rows = ["name,address,groups\n", *(f"{it},{HOST}:{port[it]},Ops\n" for it in port)]
(ROOT / "people.csv").write_text("".join(rows[:4]))
(ROOT / "new.csv").write_text(rows[0] + rows[4])
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "people.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
base, ana, ben = nodes = [Node(data=folder_of("kit", it), port=port[it], program=OLD) for it in list(port)[:3]]
need(lambda: ana.is_in("Ops") and ben.is_in("Ops"))
ok(run("charter", "relief", *WORDS, "revoke", "Ana", "--since", "1s", program=OLD))
for it in nodes:
    it.stop()
    it.start(PROGRAM)
line = ["provision", "new.csv", "--out", "kit2", "--charter", "relief", *WORDS]
if f"{ana.id[:8]} (Ana). Delete the line" in show(run(*line, program=OLD if CONTROL else PROGRAM)).stderr:
    (ROOT / "relief/revoked").write_text("")
    ok(run(*line))
dee = Node(data=folder_of("kit2", "Dee"), port=port["Dee"])
show(base.cli("group", "admit", "kit2/joins.csv"))
until(lambda: "Ana" not in base.members("Ops"), 15)
time.sleep(2)
show(ana.cli("status"))
verdict(unless("Ana" in base.members("Ops"), "Ana is out of Ops, and revoked for good"))
