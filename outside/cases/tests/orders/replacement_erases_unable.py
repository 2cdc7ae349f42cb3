"""G3. Ana answers an order with "unable" and loses her device. Once the new one is confirmed, the roll call has lost
her answer. Control: it is not confirmed."""

import time

from harness.case import CONTROL, need, ok, show, verdict
from harness.office import confirm, organisation, replace

base, ana, ben = organisation([("Base", 1, "Ops"), ("Ana", 0, "Ops"), ("Ben", 0, "Ops")])
g = base.view("Ops")["id"]
order = ben.send(g, "fetch water", acknowledge="mentioned", mentions=[ana.id])
assert ana.comes_to_read("fetch water", 30)
ana.do("unable", g, order, "no fuel")
need(lambda: "Unable 1" in ben.cli("roll-call", g, order).stdout)
time.sleep(4)
ana.kill()
base.do("lost", "Ana", "--since", "1s")
need(lambda: not ben.lists(g, ana))
new = replace(base, ana)
if not CONTROL:
    confirm(ben, g, new)
time.sleep(8)
verdict([] if "Unable 1" in ok(show(ben.cli("roll-call", g, order))) else ["nobody is listed as unable any more"])
