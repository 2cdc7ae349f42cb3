"""I343. Lou's device is stolen, and is off. Ops talks on, and Ana makes a copy of her folder. An officer revokes the
device, and all hear of it. Ana's copy is put back, and her node knows that it is one. The revoked device is switched on
within her reach alone, and must be given nothing. With --box it is a box's copy; with --all everyone is in reach.
Control: the node is only restarted."""

import sys
import time

from harness.case import CONTROL, need, say, show, until, verdict
from harness.office import organisation

rows = [("Base", True, "Ops"), ("Ana", False, "Ops"), ("Ben", False, "Ops"), ("Lou", False, "Ops"), ("Box", False, "")]
base, ana, ben, lou, box = organisation(rows)
ops, node = base.view("Ops")["id"], box if "--box" in sys.argv else ana
if node is box:
    box.do("mail", "carry", "on")
    for it in ben, lou:
        it.do("mail", "use", box.card()), it.do("mail", "exchange")
ben.send(ops, "hello")
need(lou.texts)
time.sleep(5)
lou.stop()  # Stolen.
stolen_at = time.time()
ben.send(ops, "sent after the theft")
ben.send_file(ops, "plan.pdf", b"plan" * 1000, "a file sent after the theft")
need(lambda: len(ana.texts()) == 3)
if node is box:
    time.sleep(25)
    ben.do("mail", "exchange")
time.sleep(2)
node.stop(), node.back_up(), node.start()
base.do("lost", "Lou", "--since", f"{int(time.time() - stolen_at) + 1}s")
need(lambda: not ana.lists(ops, lou) and not ben.lists(ops, lou) and node.get("/v1/organisation/revocations"))
time.sleep(8)
node.stop()
if not CONTROL:
    node.restore()
if "--all" not in sys.argv:
    for it in {base, ana, ben, box} - {node}:
        it.stop()
lou.start(), node.start()
say("in doubt:", node.view(ops).get("is_in_doubt"))
until(lambda: len(lou.texts()) == 3, 25)
show(lou.cli("read"))
verdict([f"the revoked device reads {it!r}" for it in lou.texts()[1:]])
