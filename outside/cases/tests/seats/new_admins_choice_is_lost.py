"""Z7. Admins Ana, Ben. In a split Ana makes Dan an admin, and Dan makes Eve one; Ben makes Cy one. After the heal all
five must be admins. Control: Ana makes Eve one."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node, agree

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
choose(ana if CONTROL else dan, ana, ben, dan, eve)
for n in range(4):
    ben.call("PUT", G + "/name", {"name": f"Ops {n}"})
choose(ben, ana, ben, cy)
air.heal()
need(lambda: all(it.view(g)["name"] == "Ops 3" for it in nodes))
time.sleep(20)
admins = [it for it in nodes if it.id in eve.view(g)["authority"]["admins"]]
say(agree(g, nodes), dan.get(G + "/updates")[-1:])
verdict(unless(admins == nodes, f"the admins are {admins}"))
