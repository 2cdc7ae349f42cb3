"""I8. Ana and Ben are admins. Ana's device is revoked, and Ben carries on. Later Ben, the last admin, leaves. The group
must be open again. Control: Ana is removed, and not revoked."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node
from harness.office import organisation

base, ana, ben, cy = organisation([("Base", 1, "Ops"), ("Ana", 0, "Ops"), ("Ben", 0, "Ops"), ("Cy", 0, "Ops")])
g = base.view("Ops")["id"]
G = f"/v1/groups/{g}"
[chooser] = [it for it in (base, ana, ben, cy) if it.id == base.view(g)["authority"]["chooser"]]
chooser.call("PUT", G + "/admins", {"admins": [ana.id, ben.id]})
time.sleep(8)
ana.kill()
ben.remove(g, ana) if CONTROL else base.do("lost", "Ana", "--since", "1s")
need(lambda: cy.view(g)["authority"]["admins"] == [ben.id])
time.sleep(5)
ben.post(G + "/leave")
need(lambda: not cy.lists(g, ben))
time.sleep(3)
answer = cy.ask("POST", G + "/members", {"cards": [Node("Dan").card()]})
verdict(unless(answer[0] == 200, f"adding is refused: {answer}"))
