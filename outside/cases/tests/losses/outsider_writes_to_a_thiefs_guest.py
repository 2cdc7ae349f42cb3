"""I341. Base's device is stolen. The thief founds a group, and adds Ana, a volunteer of no organisation and a device of
its own in one command. An officer reports the loss, and Ana's node removes Base. The volunteer must not write to the
thief's guest unasked. Control: the guest is added by a second command."""

import time

from harness.case import CONTROL, need, show, until, verdict
from harness.node import Node
from harness.office import organisation

base, chief, ana = organisation([(it, it == "Chief", "Ops") for it in ("Base", "Chief", "Ana")])
volunteer, puppet = Node("Volunteer"), Node("Dispatch")
time.sleep(15)
stolen_at = time.time()
time.sleep(3)
group = base.found("Evacuation")
for guests in [[ana, volunteer], [puppet]] if CONTROL else [[ana, volunteer, puppet]]:
    base.add(group, *guests)
time.sleep(3)
show(chief.cli("lost", "Base", "--since", f"{int(time.time() - stolen_at)}s"))
need(lambda: not any(it.lists(group, base) for it in (ana, volunteer)))
base.kill()
until(lambda: not volunteer.lists(group, puppet), 10)
show(volunteer.cli("group", "show", "Evacuation"))
show(volunteer.cli("send", "Evacuation", "The convoy leaves at six"))
until(puppet.texts, 15)
verdict([f"the thief's guest reads {it!r}" for it in puppet.texts()])
