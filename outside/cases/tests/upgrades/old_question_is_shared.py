"""Z4. Under 0.3.0 Ben and Nia, removed in a split, have removed Xan. Ana is asked, and does not answer. The two go off,
and the rest upgrade. Then Zoe joins and writes. Ana must read that, and Xan must not. Control: Ana removes Xan before
the upgrade."""

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia = [Node(it, air, program=released("0.3.0")) for it in ("Ana", "Xan", "Ben", "Nia")]
g = ana.found("Ops", xan, ben, nia)
need(lambda: agree(g, [ana, xan, ben, nia]))
air.split([ben, nia])
for it in ben, nia:
    ana.remove(g, it)
ben.remove(g, xan)
need(lambda: ben.get(f"/v1/groups/{g}/updates")[-1]["settled"])
air.heal()
need(lambda: ana.view(g)["questions"] == [xan.id], 60)
if CONTROL:
    ana.remove(g, xan)
for it in ben, nia, ana, xan:
    it.stop()
for it in ana, xan:
    it.start(PROGRAM)
zoe = Node("Zoe", air)
ana.add(g, zoe)
zoe.send(g, "after")
faults = unless(ana.comes_to_read("after", 60), "Zoe's message waits")
verdict(faults + unless(not xan.comes_to_read("after", 3), "Xan reads it"))
