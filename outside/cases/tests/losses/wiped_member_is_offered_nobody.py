"""W4. Ana's thief removes Cy. Ben, the one member left, loses his disk and gets the group back. Then the officer
revokes the device, with the true time. Ben must be offered Cy. Control: Ben only restarts."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.office import organisation

base, ana, ben, cy = organisation([(n, n == "Base", "Team" * (n != "Base")) for n in ("Base", "Ana", "Ben", "Cy")])
g = ben.view("Team")["id"]
time.sleep(5)
lost_at = time.time()
time.sleep(3)
ana.remove(g, cy)
need(lambda: not ben.lists(g, cy))
ben.stop()
if not CONTROL:
    ben.wipe()
ben.start()
need(lambda: ben.is_in(g) and not ben.view(g)["is_in_doubt"])
ana.stop()
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not ben.lists(g, ana))
until(lambda: ben.view(g)["wronged"], 30)
verdict(unless(not show(ben.cli("group", "bring-back", g)).returncode, "Ben is not offered the thief's victim"))
