"""W3. As the guide says when no officer is at hand, Ben runs `lost Ana`. The shift changes: Dee and Eve join, Ben and
Cy leave, and keep running. Then the officer is told, gives the true time, and enrols Ana's new device. A member must
be able to confirm it. Control: Ben does not run `lost`. --stay: nobody leaves, and Dee is to confirm."""

import sys
import time

from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.office import organisation, replace

base, ana, ben, cy, dee, eve = organisation(
    [(n, n == "Base", "Team" * (n in ("Ana", "Ben", "Cy"))) for n in ("Base", "Ana", "Ben", "Cy", "Dee", "Eve")]
)
g = ben.view("Team")["id"]
m = ben.send(g, "old")
need(lambda: ben.state(g, m) == "saved")
time.sleep(5)
lost_at = time.time()
ana.stop()
time.sleep(3)
if not CONTROL:
    ben.do("lost", ana.id)
time.sleep(2)
ben.add(g, dee, eve)
time.sleep(3)
if "--stay" not in sys.argv:
    for it in ben, cy:
        it.post(f"/v1/groups/{g}/leave")
        need(lambda: not dee.lists(g, it))
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
time.sleep(5)
new = replace(base, ana)
until(lambda: dee.view(g)["replacements"], 40)
done = show(dee.cli("group", "confirm", g, new.id))
say("history:", done.returncode == 0 and new.comes_to_read("old", 20))
verdict(unless(not done.returncode, "no member is offered Ana's replacement"))
