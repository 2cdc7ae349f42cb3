"""G6. A box that holds the revocation refuses the lost device over a link, but a stick that it writes afterwards
opens on that device, with messages that the device never had. Control: the stick is written by a member."""

import time

from harness.case import CONTROL, need, ok, show, verdict
from harness.office import organisation

base, ana, ben, box = organisation([("Base", 1, "Ops"), ("Ana", 0, "Ops"), ("Ben", 0, "Ops"), ("Box", 0, "")])
g = base.view("Ops")["id"]
box.do("mail", "carry", "on")
for it in ana, ben:
    ok(it.cli("mail", "use", box.card()))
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
need(lambda: not ben.lists(g, ana) and box.get("/v1/organisation/revocations"))
time.sleep(2)
ben.send(g, "sent after the report")
assert base.comes_to_read("sent after the report")
ben.do("mail", "exchange")
ok((ben if CONTROL else box).cli("mail", "write", "stick.mail"))
ana.start()
ana.ask("POST", "/v1/mail/visits")
time.sleep(7)
print("over links:", ana.texts())
assert ana.texts() == ["hello"]
show(ana.cli("mail", "load", "stick.mail"))
time.sleep(4)
verdict([f"the revoked device reads {it!r}" for it in ana.texts()[1:]])
