"""N1. Ana and Ben have saved messages, and each leaves and is added again. Kim joins. Xan's device is lost, and Kim
confirms its replacement, which must get the history. Control: Ana confirms."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import agree
from harness.office import confirm, organisation, replace

base, ana, ben, xan, kim = organisation([(it, it == "Base", "") for it in ("Base", "Ana", "Ben", "Xan", "Kim")])
g = xan.found("River", ana, ben)
history = set()
for it in ana, ben, xan:
    history.add(last := it.send(g, "Before"))
    need(lambda: it.state(g, last) == "saved")
for it in ana, ben:
    it.post(f"/v1/groups/{g}/leave")
    need(lambda: not xan.lists(g, it))
    time.sleep(2)
    xan.add(g, it)
ana.add(g, kim)
time.sleep(5)
xan.kill()
base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": 0})
new = replace(base, xan)
confirm(ana if CONTROL else kim, g, new)
need(lambda: agree(g, [ana, kim, new]))
history.add(ana.send(g, "After"))
verdict(unless(until(lambda: history <= new.ids("shown"), 40), f"the replacement is shown {new.texts('shown')}"))
