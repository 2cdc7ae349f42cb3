"""W7. No officer is at hand, so Ben follows "Without one": `lost Ana`, and adds her new identity. An officer is told
later, and enrols that as her replacement, which Ben confirms. Her history must be shown, in order. Control: it is not
added first."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import GIVEN, Node
from harness.office import confirm, organisation

base, ana, ben, cy = organisation([(it, it == "Base", "Team") for it in ("Base", "Ana", "Ben", "Cy")])
g = base.view("Team")["id"]
for n in range(3):
    last = ben.send(g, f"old {n}")
need(lambda: ben.state(g, last) == "saved")
ana.stop()
lost_at = time.time()
time.sleep(3)
ben.do("lost", ana.id)
new = Node("Ana")
if not CONTROL:
    ben.add(g, new)
    ben.send(g, "new")
    need(lambda: "new" in new.texts())
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
new.do("org", "enrol", base.do("org", "certify", new.card(), "--name", "Ana", "--replaces", ana.id))
confirm(ben, g, new)
if CONTROL:
    ben.send(g, "new")
until(lambda: len(set(new.texts())) == 4, 60)
time.sleep(10)
given = {kind: new.texts(kind) for kind in GIVEN}
verdict(unless(given["shown"] == ["old 0", "old 1", "old 2", "new"], f"the history is given as {given}"))
