"""I346. Under 0.1.0 Ana, who is no admin, reports Lou's device lost, and it stays in Ops. After the upgrade she
is asked about it, as the changelog says, and her message must go once an admin has removed it. Control: the admin
does so before the upgrade."""

from harness.case import CONTROL, PROGRAM, need, released, show, unless, until, verdict
from harness.node import Node

base, ana, lou = nodes = [Node(it, program=released("0.1.0")) for it in ("Base", "Ana", "Lou")]
ops = base.found("Ops", ana, lou)
base.do("group", "admins", "Ops", "Base")
need(lambda: ana.view(ops)["authority"]["admins"])
show(ana.cli("lost", "Lou"))
if CONTROL:
    base.remove(ops, lou)
    need(lambda: not ana.lists(ops, lou))
for it in nodes:
    it.stop()
    it.start(PROGRAM)
ana.send(ops, "after")
faults = unless(CONTROL or until(lambda: ana.view(ops)["questions"] == [lou.id]), "she is not asked")
if not CONTROL:
    base.remove(ops, lou)
faults += unless(base.comes_to_read("after", 60), "her message still waits")
verdict(faults + unless(not lou.texts(), "the lost device reads it"))
