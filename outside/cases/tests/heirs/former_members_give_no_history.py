"""N1. Ana and Ben have saved messages, and leave, but still run. Kim joins. Xan's device is lost, and Kim confirms its
replacement, which must get the history. Ana says yes if she is asked. Control: Kim joins before they leave."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import agree
from harness.office import confirm, organisation, replace

base, ana, ben, xan, kim = organisation([(it, it == "Base", "") for it in ("Base", "Ana", "Ben", "Xan", "Kim")])
g = xan.found("River", ana, ben)
message = ana.send(g, "Before")
need(lambda: ana.state(g, message) == "saved")
if CONTROL:
    xan.add(g, kim)
    need(lambda: agree(g, [ana, ben, kim]))
for it in ana, ben:
    it.post(f"/v1/groups/{g}/leave")
    need(lambda: not xan.lists(g, it))
if not CONTROL:
    xan.add(g, kim)
time.sleep(5)
xan.kill()
base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": 0})
new = replace(base, xan)
confirm(kim, g, new)
if until(lambda: "Before" in new.texts() or ana.view(g)["replacements"], 40) and "Before" not in new.texts():
    confirm(ana, g, new)
verdict(unless(new.comes_to_read("Before", 60), "the replacement lacks a saved message that two nodes in reach hold"))
