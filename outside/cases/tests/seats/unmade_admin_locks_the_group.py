"""J8. Admins Ana, Ben, Cy. In a split Ana unmakes Ben, and leaves; Ben unmakes Cy. After the heal whoever is listed as
admin must be able to remove, or the group must be open. Control: Ana unmakes nobody."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
nodes = ana, ben, cy, dan, eve = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dan", "Eve")]
g = ana.found("Ops")
G = f"/v1/groups/{g}"
for it in nodes[1:]:
    ana.add(g, it)


def choose(by, *all):
    by.call("PUT", G + "/admins", {"admins": [it.id for it in all]})


def admins(n):
    return [it for it in nodes if it.id in n.view(g)["authority"]["admins"]]


choose(ana, ana, ben, cy)
need(lambda: all(len(admins(it)) == 3 for it in nodes))
time.sleep(3)
air.split([ben, dan])
if not CONTROL:
    choose(ana, ana, cy)
for name in ("Ops 1", "Ops 2"):
    ben.call("PUT", G + "/name", {"name": name})
choose(ben, ana, ben)
time.sleep(2)
ana.do("group", "leave", g)
time.sleep(2)
air.heal()
need(lambda: agree(g, nodes[1:]))
time.sleep(15)
got = [it.ask("DELETE", G + f"/members/{eve.id}?for_cause=true")[0] for it in (ben, cy, dan)]
verdict(unless(200 in got, f"admins are {admins(dan)}, and nobody can remove a stolen device"))
