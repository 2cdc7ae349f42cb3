"""W2. Ben reports Ana's device lost, loses his disk, and is restored. Every member answers, and nobody is passed
over. A later roster has Ana in Boats. `group admit` must not seat the stolen device. Control: a plain restart. The
two share only a private conversation. --copy puts back a copy of the folder."""

import sys
import time

from harness.case import CONTROL, ROOT, need, ok, run, show, unless, until, verdict
from harness.office import organisation

ben, cy, dee, ana = organisation([("Ben", 0, "Boats"), ("Cy", 0, "Boats"), ("Dee", 0, "Boats"), ("Ana", 0, "")], False)
g = ben.view("Boats")["id"]
ben.stop()
ben.back_up()
ben.start()
two = ben.found("Ana and Ben", ana)
ok(
    run(
        "provision",
        (ROOT / "2.csv").write_text("name,groups\nAna,Boats\n") and "2.csv",
        "--out",
        "kit2",
        "--earlier",
        "kit",
    )
)
ana.stop()
show(ben.cli("lost", "Ana"))
time.sleep(15)
ben.stop()
if not CONTROL:
    ben.restore() if "--copy" in sys.argv else ben.wipe()
ben.start()
need(lambda: ben.is_in(g) and not ben.view(g)["is_in_doubt"])
time.sleep(10)
show(ben.cli("group", "admit", "kit2/joins.csv"))
ana.start()
until(lambda: ana.is_in(g), 10)
ben.send(g, "secret")
verdict(unless(not ana.comes_to_read("secret", 10), "the device that Ben reported lost reads his message"))
