"""I84. A device was revoked earlier, and is in no group. Under 0.2.0 Ana then removes Xan, leaves that and an order in
the box, and drives off. The box, Sam and Xan upgrade. Sam exchanges mail, and writes. He must have the order, and
write nothing for Xan. Control: nobody was ever revoked."""

import time

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, say, show, unless, verdict
from harness.node import Node, free_port
from harness.office import folder_of

OLD, WORDS = released("0.2.0"), ["--passphrase-file", "words"]
port = {it: free_port() for it in ("Ana", "Sam", "Xan", "Box", "Zed")}
rows = [f"{it},{HOST}:{port[it]},{'yes' * (it == 'Ana')},{'Ops' * (it not in 'Box Zed')}\n" for it in port]
(ROOT / "kit.csv").write_text("name,address,officer,groups\n" + "".join(rows))
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "kit.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
ana, sam, xan, box = [Node(data=folder_of("kit", it), port=port[it], program=OLD) for it in list(port)[:4]]
need(lambda: sam.is_in("Ops") and xan.is_in("Ops"))
g = ana.view("Ops")["id"]
if not CONTROL:
    notice = ok(run("charter", "relief", *WORDS, "revoke", "Zed", program=OLD))
    for it in ana, sam, xan, box:
        it.do("org", "take", notice)
box.do("mail", "carry", "on")
for it in ana, sam:
    it.do("mail", "use", box.card())
    it.do("mail", "exchange")
time.sleep(3)
sam.stop(), xan.stop()
ana.call("DELETE", f"/v1/groups/{g}/members/{xan.id}?for_cause=true")
ana.send(g, "Leave the river")
time.sleep(25)
ana.do("mail", "exchange")
ana.stop(), box.stop()
box.start(PROGRAM), sam.start(PROGRAM)
show(sam.cli("mail", "exchange"))
show(box.cli("mail"))
show(box.cli("mail", "write", "stick.mail"))
faults = unless(sam.comes_to_read("Leave the river", 10), "Sam lacks the order that lies in the box")
say("Sam lists", sam.members(g))
xan.start(PROGRAM)
sam.send(g, "Not for Xan")
verdict(faults + unless(not xan.comes_to_read("Not for Xan", 20), "Xan reads what Sam wrote after he had read the box"))
