"""I341. Base's device is stolen. The thief founds a group, adds a device of its own, and then Ana and Ben. An officer
reports the loss, dated before all that. The group must not be left to the thief's guest, with Ana and Ben put out.
Control: Ana, Ben and the guest are added in one command."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node
from harness.office import organisation

base, chief, ana, ben = organisation([(it, it == "Chief", "Ops") for it in ("Base", "Chief", "Ana", "Ben")])
puppet = Node("Dispatch")
time.sleep(15)
stolen_at = time.time()
time.sleep(3)
group = base.found("Evacuation")
for guests in [[ana, ben, puppet]] if CONTROL else [[puppet], [ana, ben]]:
    base.add(group, *guests)
time.sleep(3)
show(chief.cli("lost", "Base", "--since", f"{int(time.time() - stolen_at)}s"))
need(lambda: not puppet.lists(group, base))
base.kill()
is_abandoned = until(lambda: not any(puppet.lists(group, it) for it in (ana, ben)), 15)
for it in (ana, ben, puppet):
    show(it.cli("group", "show", "Evacuation"))
verdict(unless(not is_abandoned, "Ana and Ben are out, and the thief's guest has the group"))
