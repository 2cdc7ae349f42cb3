"""N9. In a group of three, Ana writes while Xan's device is dead. Its confirmed replacement is shown that message, so
two others hold it, and it must be saved. Control: Xan comes back."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import confirm, organisation, replace

base, ana, ben, xan = organisation([(it, it == "Base", "") for it in ("Base", "Ana", "Ben", "Xan")])
g = ana.found("River", ben, xan)
xan.kill()
message = ana.send(g, "Hello")
need(lambda: ben.has(message))
if CONTROL:
    xan.start()
else:
    base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": 0})
    xan = replace(base, xan)
    confirm(ben, g, xan)
need(lambda: xan.has(message))
verdict(unless(until(lambda: ana.state(g, message) == "saved", 45), "two others hold it, and it is not saved"))
