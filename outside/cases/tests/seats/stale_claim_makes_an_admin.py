"""N2. While the admin Ana is off, Cy claims to be one, and leaves. Ana comes back. Over an hour later Dee claims, with
Ana in reach. Ana's node must answer that, and Dee stay a plain member. Control: Cy leaves with no claim."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

ana, ben, cy, dee, eve = nodes = [Node(it, shim=True) for it in ("Ana", "Ben", "Cy", "Dee", "Eve")]
g = ana.found("River", ben, cy, dee, eve)
ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [ana.id]})
need(lambda: all(it.view(g)["authority"]["admins"] for it in nodes))
ana.stop()
if not CONTROL:
    cy.post(f"/v1/groups/{g}/admins/claim")
    need(lambda: dee.view(g)["authority"]["claimant"])
cy.post(f"/v1/groups/{g}/leave")
time.sleep(3)
ana.start()
need(lambda: not ana.lists(g, cy))
time.sleep(6)
for it in nodes:
    it.suspend(3700)
time.sleep(15)
ana.send(g, "Here")
need(lambda: "Here" in dee.texts())
dee.post(f"/v1/groups/{g}/admins/claim")
time.sleep(16)
is_admin = any(dee.id in it.view(g)["authority"]["admins"] for it in (ana, ben, dee))
verdict(unless(not is_admin, "Dee is an admin 16 s after her claim"))
