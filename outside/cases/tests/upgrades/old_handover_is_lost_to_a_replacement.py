"""I52. Under 0.2.0 Ana hands the last hour over to Eve. All upgrade. Eve's device is lost and replaced, with Ana still
a member, and on. The replacement must open the handover. Control: it is handed over after the upgrade."""

import time

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import confirm, folder_of, replace

OLD, WORDS = released("0.2.0"), ["--passphrase-file", "words"]
port = {it: free_port() for it in ("Ana", "Ben", "Base", "Eve")}
rows = [f"{it},{HOST}:{port[it]},{'yes' * (it == 'Base')},{'Ops' * (it != 'Eve')}\n" for it in port]
(ROOT / "kit.csv").write_text("name,address,officer,groups\n" + "".join(rows))
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "kit.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
ana, ben, base, eve = nodes = [Node(data=folder_of("kit", it), port=port[it], program=OLD) for it in port]
need(lambda: base.is_in("Ops") and ben.is_in("Ops"))
g = ben.view("Ops")["id"]


def upgrade():
    for it in nodes:
        it.stop()
        it.start(PROGRAM)


ben.send(g, "The bridge is out")
need(lambda: ana.texts())
ana.add(g, eve)
if CONTROL:
    upgrade()
need(lambda: not ana.cli("hand-over", g, eve.id, "--hours", "1").returncode)
[handover] = need(lambda: [it["id"] for it in eve.of("shown") if "handover" in str(it)])
need(lambda: "bridge" in eve.cli("shared", g, handover).stdout)
if not CONTROL:
    upgrade()
time.sleep(8)
eve.stop()
time.sleep(3)
base.do("lost", eve.id, "--since", "1s")
new = replace(base, eve)
confirm(ana, g, new)
is_open = until(lambda: "bridge" in new.cli("shared", g, handover).stdout, 45, 2)
show(new.cli("shared", g, handover))
verdict(unless(is_open, "the replacement can't open the handover, though its sharer is there"))
