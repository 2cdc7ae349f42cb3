"""I481. Under 0.3.0 Ben removes Lou, leaves that in the box, and drives off. The box and Ana upgrade, and the box is
put back from a copy while its officer is away. Ana exchanges mail, and must then have the removal. Control: the box is
only restarted."""

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of

OLD, WORDS = released("0.3.0"), ["--passphrase-file", "words"]
port = {it: free_port() for it in ("Ben", "Ana", "Lou", "Box")}
rows = [f"{it},{HOST}:{port[it]},{'yes' * (it == 'Ben')},{'Ops' * (it != 'Box')}\n" for it in port]
(ROOT / "kit.csv").write_text("name,address,officer,groups\n" + "".join(rows))
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "kit.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
ben, ana, lou, box = [Node(data=folder_of("kit", it), port=port[it], program=OLD) for it in port]
need(lambda: ana.is_in("Ops") and lou.is_in("Ops"))
g = ben.view("Ops")["id"]
box.do("mail", "carry", "on")
for it in ben, ana:
    it.do("mail", "use", box.card())
    it.do("mail", "exchange")
ana.stop(), lou.stop()
ben.remove(g, lou)
need(lambda: not ben.lists(g, lou))
ben.do("mail", "exchange")
ben.stop(), box.stop()
box.start(PROGRAM)
box.stop(), box.back_up()
if not CONTROL:
    box.restore()
box.start(), ana.start(PROGRAM)
show(ana.cli("mail", "exchange"))
verdict(unless(until(lambda: not ana.lists(g, lou), 15), "Ana still lists Lou, whose removal lies in the box"))
