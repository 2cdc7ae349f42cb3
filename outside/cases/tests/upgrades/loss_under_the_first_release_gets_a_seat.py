"""I340. Under 0.1.0 Ana reports Lou's device lost, which removes it from Ops. All upgrade. `direct Lou` and `group
admit` must give it no seat, at Ben as at Ana. Control: the report is made after the upgrade."""

import time

from harness.case import CONTROL, PROGRAM, ROOT, need, released, show, until, verdict
from harness.node import Node

ana, ben, cruz, lou = nodes = [Node(it, program=released("0.1.0")) for it in ("Ana", "Ben", "Cruz", "Lou")]
ops, card = ana.found("Ops", ben, cruz, lou), lou.card()


def report():
    show(ana.cli("lost", "Lou"))
    need(lambda: not ben.lists(ops, lou) and not cruz.lists(ops, lou))


if not CONTROL:
    report()
for it in nodes:
    it.stop()
    it.start(PROGRAM)
time.sleep(3)
if CONTROL:
    report()
for it in ana, ben:
    if not (made := show(it.cli("direct", "Lou"))).returncode:
        it.send(made.stdout.strip(), f"private, from {it}")
    medical = it.found(f"Medical of {it}", cruz)
    (ROOT / "joins.csv").write_text(f"group,group_id,founds,name,card\nMedical,{medical},false,Lou,{card}\n")
    show(it.cli("group", "admit", "joins.csv"))
    time.sleep(2)
    it.send(medical, f"in Medical, from {it}")
until(lambda: len(lou.texts()) == 4, 8)
verdict([f"the lost device reads {it!r}" for it in lou.texts()])
