"""I56. Ana's device is lost, and Ben, an officer, removes it from Team. Dee joins. Ben is restored from his identity
(--outsider: he is of no organisation, and keeps his disk). The device is revoked with the true time, and replaced.
Everyone is on. Some member must be able to confirm the replacement, if need be by saying why the device was
removed. Control: he is an officer, and keeps his disk."""

import sys
import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node
from harness.office import organisation, replace

officer, ana, dee = organisation([("Ben", True, ""), ("Ana", False, ""), ("Dee", False, "")])
is_outsider = "--outsider" in sys.argv and not CONTROL
ben = Node("Ben") if is_outsider else officer
g = ana.found("Team", ben)
ben.send(g, "old")
time.sleep(10)
ana.stop()
lost_at = time.time()
time.sleep(4)
ben.do("group", "remove", g, ana.id, "--for-cause")
ben.add(g, dee)
time.sleep(3)
if not CONTROL and not is_outsider:
    ben.stop(), ben.wipe(), ben.start()
    need(lambda: ben.is_in(g))
officer.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
new = replace(officer, ana)
until(lambda: dee.view(g)["replacements"] or ben.view(g)["replacements"], 60)
if all(show(it.cli("group", "confirm", g, new.id)).returncode for it in (dee, ben)):
    show(dee.cli("group", "confirm", g, new.id, "--removed-as-lost"))
# Only Ben and the lost device had that message, so after his wipe there is just the seat to give.
is_served = new.comes_to_read("old", 10) if CONTROL or is_outsider else until(lambda: new.is_in(g), 10)
verdict(unless(is_served, "nobody can confirm the rightful replacement, so it gets no history"))
