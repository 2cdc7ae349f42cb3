"""G6. Ben, who is outside the organisation, leaves mail in a box after Ana's device is stolen. The box hears of the
revocation, and then writes a stick. That must not open on the lost device. Control: Ben is enrolled."""

import time

from harness.case import CONTROL, need, ok, show, verdict
from harness.node import Node
from harness.office import organisation

base, ana, box, *enrolled = organisation([("Base", 1, ""), ("Ana", 0, ""), ("Box", 0, "")] + [("Ben", 0, "")] * CONTROL)
ben = enrolled[0] if CONTROL else Node("Ben")
g = base.found("Ops", ana, ben)
box.do("mail", "carry", "on")
for it in base, ana, ben:
    it.do("mail", "use", box.card())
ben.send(g, "hello")
assert ana.comes_to_read("hello", 30)
for it in ana, ben:
    it.do("mail", "exchange")
ana.kill()  # Stolen.
ben.send(g, "sent after the theft")
assert base.comes_to_read("sent after the theft")
time.sleep(25)
ben.do("mail", "exchange")
base.do("lost", "Ana", "--since", "26s")
need(lambda: box.get("/v1/organisation/revocations"))
ok(box.cli("mail", "write", "stick.mail"))
for it in base, ben, box:
    it.stop()
ana.start()
assert ana.texts() == ["hello"]
show(ana.cli("mail", "load", "stick.mail"))
ana.comes_to_read("sent after the theft", 10)
verdict([f"the revoked device reads {it!r}" for it in ana.texts()[1:]])
