"""I62. Ana, Ben and Cy are admins, and Ana's device has been revoked. In a split Cy hands over to Dan and leaves
(--opens: he opens the group, and stays). Ben, on the other side, chooses no admins, and only leaves. After the heal
Cy's choice must hold. Control: Ana was removed, and not revoked."""

import sys
import time

from harness.air import Air
from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node, agree
from harness.office import organisation

[base], air = organisation([("Base", True, "")]), Air()
base.stop()
base.flags += ["--advertise", air.place(base)]
base.start()
nodes = cy, ben, ana, dan, eve, fay = [Node(it, air) for it in ("Cy", "Ben", "Ana", "Dan", "Eve", "Fay")]
for it in nodes:
    it.do("org", "enrol", base.do("org", "certify", it.card(), "--name", it.name))
g, opens = cy.found("Ops", *nodes[1:], base), "--opens" in sys.argv
cy.do("group", "admins", g, cy.id, ben.id, ana.id)
time.sleep(5)
ana.kill()
cy.remove(g, ana) if CONTROL else base.do("lost", ana.id, "--since", "1s")
need(lambda: not ben.lists(g, ana) and not cy.lists(g, ana))
time.sleep(5)
air.split([cy, dan])
if opens:
    cy.call("PUT", f"/v1/groups/{g}/admins", {"admins": []})
else:
    cy.do("group", "admins", g, cy.id, ben.id, dan.id)
    need(lambda: dan.id in dan.view(g)["authority"]["admins"])
    cy.post(f"/v1/groups/{g}/leave")
for n in range(3):
    ben.call("PUT", f"/v1/groups/{g}/name", {"name": f"Ops {n}"})
need(lambda: eve.view(g)["name"] == "Ops 2")
ben.post(f"/v1/groups/{g}/leave")
need(lambda: not eve.lists(g, ben))
time.sleep(2)
air.heal()
need(lambda: agree(g, [dan, eve, fay]))
time.sleep(20)
admins = [it for it in nodes if it.id in eve.view(g)["authority"]["admins"]]
is_open = not show(fay.cli("group", "add", g, Node("Pal", air).card())).returncode
verdict(unless(admins == ([] if opens else [dan]), f"the admins are {admins}; Fay, no admin, can add: {is_open}"))
