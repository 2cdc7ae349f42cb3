"""I64. Ana is the only admin of Liaison, whose other members are outsiders. Her thief removes Vic (--idle:
does nothing),
and the device is revoked. Out runs `group bring-back`, as the guide says. (--off: the device is off by then, and comes
on after Zoe has joined.) The revoked device must be neither offered nor seated, and the group must stay closed.
Control: Ben, a colleague, is in the group too."""

import sys
import time

from harness.case import CONTROL, say, show, unless, until, verdict
from harness.node import Node
from harness.office import organisation

base, ana, ben = organisation([("Base", True, ""), ("Ana", False, "Team"), ("Ben", False, "Team")])
out, pal, vic, zoe = [Node(it) for it in ("Out", "Pal", "Vic", "Zoe")]
g = ana.found("Liaison", out, pal, vic, *[ben] * CONTROL)
ana.do("group", "admins", g, ana.id)
time.sleep(10)
lost_at = time.time()
time.sleep(3)
if "--idle" not in sys.argv:
    ana.remove(g, vic)
time.sleep(3)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
until(lambda: not out.lists(g, ana), 10)
time.sleep(8)
if "--off" in sys.argv:
    ana.stop()
show(out.cli("group", "show", g))
faults = unless(ana.id not in out.view(g)["wronged"], "Out is told to bring back the revoked device")
show(out.cli("group", "bring-back", g))
time.sleep(5)
say("members:", pal.members(g), "asked:", len(pal.view(g)["questions"]), "offered:", ana.id in pal.view(g)["wronged"])
if not show(pal.cli("group", "add", g, zoe.card())).returncode:
    faults.append("the group is open: Pal, who is no admin, adds Zoe")
    until(lambda: zoe.is_in(g), 10)
    zoe.send(g, "secret")
    time.sleep(3)
    say("Zoe:", zoe.members(g), "asked:", len(zoe.view(g)["questions"]), "Pal reads:", pal.texts())
    if "--off" in sys.argv:
        ana.start()
    faults += unless(not ana.comes_to_read("secret", 15), "the revoked device reads Zoe's message")
verdict(faults)
