"""I343. Ana's device is stolen, mail for it is left in a box, and the box's folder is copied. The device is revoked,
and the copy is put back. A stick that is written there must not open on it. Control: the box is only restarted."""

import time

from harness.case import CONTROL, need, show, until, verdict
from harness.office import organisation

rows = [("Base", True, "Ops"), ("Ana", False, "Ops"), ("Ben", False, "Ops"), ("Box", False, "")]
base, ana, ben, box = organisation(rows)
g = base.view("Ops")["id"]
box.do("mail", "carry", "on")
ben.send(g, "hello")
need(ana.texts)
for it in ana, ben:
    it.do("mail", "use", box.card())
    it.do("mail", "exchange")
ana.kill()  # Stolen.
stolen_at = time.monotonic()
ben.send(g, "sent after the theft")
time.sleep(25)
ben.do("mail", "exchange")
box.stop(), box.back_up(), box.start()
base.do("lost", "Ana", "--since", f"{int(time.monotonic() - stolen_at) + 1}s")
need(lambda: not ben.lists(g, ana) and box.get("/v1/organisation/revocations"))
for it in base, ben, box:
    it.stop()
if not CONTROL:
    box.restore()
box.start()
show(box.cli("mail", "write", "stick.mail"))
box.stop()
ana.start()
assert ana.texts() == ["hello"]
show(ana.cli("mail", "load", "stick.mail"))
until(lambda: ana.texts()[1:], 10)
verdict([f"the revoked device reads {it!r}" for it in ana.texts()[1:]])
