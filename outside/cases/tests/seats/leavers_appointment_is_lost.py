"""I2. Admins Ana, Ben. In a split Ana makes Dan an admin and leaves; Ben makes Cy one. After the heal Dan must be
an admin. Control: Ana stays."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

air = Air()
nodes = ana, ben, cy, dan, eve = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dan", "Eve")]
g = ana.found("Ops")
G = f"/v1/groups/{g}"
for it in nodes[1:]:
    ana.add(g, it)


def choose(by, *all):
    by.call("PUT", G + "/admins", {"admins": [it.id for it in all]})
    time.sleep(2)


choose(ana, ana, ben)
air.split([ben, cy])
choose(ana, ana, ben, dan)
need(lambda: dan.id in eve.view(g)["authority"]["admins"])
if not CONTROL:
    ana.post(G + "/leave")
    need(lambda: not eve.lists(g, ana))
for n in range(2):
    ben.call("PUT", G + "/name", {"name": f"Ops {n}"})
choose(ben, ana, ben, cy)
air.heal()
need(lambda: eve.view(g)["name"] == "Ops 1")
time.sleep(25)
admins = [it for it in nodes if it.id in eve.view(g)["authority"]["admins"]]
verdict(unless(dan in admins and cy in admins, f"the admins are {admins}"))
