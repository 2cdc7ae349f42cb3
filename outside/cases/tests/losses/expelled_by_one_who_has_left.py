"""Z2. Ben removes Ana for cause. Well after that her device is lost. Dee joins, and the officer revokes and replaces
Ana's device, with the true time, once Ben and Cy have left. Nobody must be offered a seat and history for someone who
had none at the loss. Control: Dee joins before the loss."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.office import organisation, replace

base, ana, ben, cy, dee, eve = organisation(
    [(n, n == "Base", "Team" * (n in ("Ana", "Ben", "Cy"))) for n in ("Base", "Ana", "Ben", "Cy", "Dee", "Eve")]
)
g = ben.view("Team")["id"]
m = ben.send(g, "old")
need(lambda: ben.state(g, m) == "saved")
ben.do("group", "remove", g, ana.id, "--for-cause")
need(lambda: not cy.lists(g, ana))
ben.send(g, "after Ana")
if CONTROL:
    ben.add(g, dee, eve)
time.sleep(20)
lost_at = time.time()
ana.stop()
time.sleep(3)
if not CONTROL:
    ben.add(g, dee, eve)
time.sleep(3)
for it in ben, cy:
    it.post(f"/v1/groups/{g}/leave")
    need(lambda: not dee.lists(g, it))
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
time.sleep(5)
new = replace(base, ana)
time.sleep(8)
until(lambda: dee.view(g)["replacements"], 15)
show(dee.cli("group", "show", g))
done = show(dee.cli("group", "confirm", g, new.id))
if not done.returncode:
    time.sleep(8)
    eve.send(g, "secret")
    new.comes_to_read("secret", 10)
verdict(unless(done.returncode, f"the expelled member's replacement is offered, seated and reads {new.texts()}"))
