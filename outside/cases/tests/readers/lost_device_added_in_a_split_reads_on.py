"""N3. Ana is cut off while Ben adds Xan to their second group. Ana then reports Xan's device lost. After the heal her
node must remove it there, or ask, before it writes. Control: the report comes after the heal."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
ana, ben, cy, xan = (Node(it, air) for it in ("Ana", "Ben", "Cy", "Xan"))
ana.found("One", ben, cy, xan)
g = ana.found("Two", ben, cy)
time.sleep(3)
air.split([ana, cy])
ben.add(g, xan)
if CONTROL:
    air.heal()
    need(lambda: agree(g, [ana, ben]))
ana.post(f"/v1/people/{xan.id}/lost")
time.sleep(1)
air.heal()
need(lambda: xan.id in str(ana.view(g)))
time.sleep(5)
ana.send(g, "Not for the thief")
verdict(unless(not xan.comes_to_read("Not for the thief", 6), "the lost device reads its reporter's message"))
