"""I341. Base's device is stolen. The thief founds a group, and adds Ana, Ben and a device of its own in one command. It
needs no accepting, as Base is verified. An officer reports the loss, dated before all that. The thief's guest must be
put out or asked about before anyone writes to it. With --first, the thief adds its guest first, and the two in a second
command. Control: the thief adds its guest last."""

import sys
import time

from harness.case import CONTROL, need, show, until, verdict
from harness.node import Node
from harness.office import organisation

base, chief, ana, ben = organisation([(it, it == "Chief", "Ops") for it in ("Base", "Chief", "Ana", "Ben")])
puppet = Node("Dispatch")
time.sleep(15)
stolen_at = time.time()
time.sleep(3)
group = base.do("group", "create", "Evacuation")
turns = [[puppet], [ana, ben]] if "--first" in sys.argv else [[ana, ben, puppet]]
for guests in [[ana, ben], [puppet]] if CONTROL else turns:
    base.do("group", "add", group, *(it.card() for it in guests))
    need(lambda: all(it.is_in(group) for it in guests))
assert not ana.view(group)["is_request"]
time.sleep(3)
show(chief.cli("lost", "Base", "--since", f"{int(time.time() - stolen_at)}s"))
need(lambda: not ana.lists(group, base) and not ben.lists(group, base))
base.kill()
time.sleep(20)
show(ana.cli("group", "show", "Evacuation")), show(ana.cli("doctor"))
show(ana.cli("send", "Evacuation", "The convoy leaves at six"))
until(puppet.texts, 8)
verdict([f"the thief's guest reads {it!r}" for it in puppet.texts()])
