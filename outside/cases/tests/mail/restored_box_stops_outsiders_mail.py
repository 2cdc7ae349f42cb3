"""I420. An organisation's box, which is in no group, is put back from a fresh copy of its folder. Its contacts are at
another site. Two partners who are not enrolled use it by `mail use`, and are never on together. Their mail must cross.
Control: the box is only restarted."""

import time

from harness.case import CONTROL, show, unless, verdict
from harness.node import Node
from harness.office import organisation

base, box = organisation([("Base", True, ""), ("Box", False, "")])
ben, ana = Node("Ben"), Node("Ana")
box.do("mail", "carry", "on")
g = ben.found("Boat", ana)
for it in ana, ben:
    it.do("mail", "use", box.card()), it.do("mail", "exchange")
time.sleep(5)
base.stop(), ana.stop(), box.stop(), box.back_up()
if not CONTROL:
    box.restore()
box.start()
ben.send(g, "one")
time.sleep(3)
for visitor in (ben, ana) * 2:
    if visitor.process.poll() is not None:
        visitor.start(), time.sleep(3)
    show(visitor.cli("mail", "exchange"))
    has_come = visitor is ana and ana.comes_to_read("one", 5)
    visitor.stop()
show(box.cli("doctor")), show(box.cli("mail")), show(box.cli("group", "list"))
verdict(unless(has_come, "Ben's message has not crossed the box"))
