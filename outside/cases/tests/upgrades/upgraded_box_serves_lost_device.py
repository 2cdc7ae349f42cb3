"""I50. As G6, but the mail was left in the box under 0.2.0, and all have upgraded before the report. The box's stick
must not open on the revoked device. Control: the mail is left by this program."""

import time

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, verdict
from harness.node import Node, free_port
from harness.office import folder_of

OLD, WORDS = PROGRAM if CONTROL else released("0.2.0"), ["--passphrase-file", "words"]
port = {it: free_port() for it in ("Base", "Ana", "Ben", "Box")}
rows = [f"{it},{HOST}:{port[it]},{'yes' * (it == 'Base')},{'Ops' * (it != 'Box')}\n" for it in port]
(ROOT / "kit.csv").write_text("name,address,officer,groups\n" + "".join(rows))
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "kit.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
base, ana, ben, box = [Node(data=folder_of("kit", it), port=port[it], program=OLD) for it in port]
need(lambda: ana.is_in("Ops") and ben.is_in("Ops"))
g = base.view("Ops")["id"]
box.do("mail", "carry", "on")
ben.send(g, "hello")
need(lambda: ana.texts())
for it in ana, ben:
    it.do("mail", "use", box.card())
    it.do("mail", "exchange")
ana.kill()  # Stolen.
ben.send(g, "sent after the theft")
time.sleep(25)
ben.do("mail", "exchange")
for it in base, ben, box:
    it.stop()
    it.start(PROGRAM)
base.do("lost", "Ana", "--since", "30s")
need(lambda: not ben.lists(g, ana) and box.get("/v1/organisation/revocations"))
box.do("mail", "write", "stick.mail")
ana.start(PROGRAM)
time.sleep(5)
assert ana.texts() == ["hello"]
show(ana.cli("mail", "load", "stick.mail"))
time.sleep(4)
verdict([f"the revoked device reads {it!r}" for it in ana.texts()[1:]])
