"""I342. Base's device is stolen while Ana and Ben, the rest of Ops, are off. The thief adds Dee, a colleague, and a
device of its own to Ops in one command. An officer reports the loss, and Dee's node removes Base. Dee must not write to
the thief's guest unasked. Control: the guest is added by a second command."""

import time

from harness.case import CONTROL, need, show, until, verdict
from harness.node import Node
from harness.office import organisation

rows = [(it, False, "Ops") for it in ("Base", "Ana", "Ben")] + [("Chief", True, "Staff"), ("Dee", False, "Staff")]
base, ana, ben, chief, dee = organisation(rows)
ops, puppet = base.view("Ops")["id"], Node("Dispatch")
time.sleep(15)
ana.stop(), ben.stop()
stolen_at = time.time()
time.sleep(3)
for guests in [[dee], [puppet]] if CONTROL else [[dee, puppet]]:
    base.add(ops, *guests)
time.sleep(3)
show(chief.cli("lost", "Base", "--since", f"{int(time.time() - stolen_at)}s"))
need(lambda: not dee.lists(ops, base))
base.kill()
time.sleep(15)
show(dee.cli("group", "show", "Ops"))
show(dee.cli("send", "Ops", "The convoy leaves at six"))
until(puppet.texts, 8)
verdict([f"the thief's guest reads {it!r}" for it in puppet.texts()])
