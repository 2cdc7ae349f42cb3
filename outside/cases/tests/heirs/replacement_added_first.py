"""B10. Ana's new device is added by its card, and confirmed as her replacement a message later. Her history from that
sender must come in order, unless the add is refused. Control: it is confirmed first."""

import time

from harness.case import CONTROL, need, show, unless, verdict
from harness.office import confirm, organisation, replace

base, ana, ben, cy = organisation([(it, it == "Base", "Team") for it in ("Base", "Ana", "Ben", "Cy")])
g = base.view("Team")["id"]
for n in range(3):
    last = ben.send(g, f"old {n}")
need(lambda: ben.state(g, last) == "saved")
ana.stop()
time.sleep(3)
base.do("lost", ana.id, "--since", "1s")
new = replace(base, ana)
need(lambda: ben.view(g)["replacements"])
is_added = not CONTROL and show(ben.cli("group", "add", "Team", new.card())).returncode == 0
if not is_added:
    confirm(ben, g, new)
need(lambda: new.is_in(g))
ben.send(g, "new")
need(lambda: "new" in new.texts())
if is_added:
    confirm(ben, g, new)
need(lambda: len(set(new.texts())) == 4)
time.sleep(3)
given = new.texts("shown", "late")
verdict(unless(given == ["old 0", "old 1", "old 2", "new"], f"the history is given as {given}"))
