"""Z1. Admins are Ana and Cy (--open: none). Ana's device is stolen. The members restart. Within a minute the thief
makes itself the only admin (--max: with Max; --puppet: and a puppet), ends expiry and removes Ben. The officer
revokes, with the true time. One tap must put the admins back. Control: nobody restarts."""

import sys
import time

from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import Node
from harness.office import organisation

base, ana, mx, ben, cy = organisation([(n, n == "Base", "") for n in ("Base", "Ana", "Max", "Ben", "Cy")])
g = ana.found("Team")
G, rest, is_open = f"/v1/groups/{g}", (mx, ben, cy), "--open" in sys.argv
for it in rest:
    ana.add(g, it)
if not is_open:
    ana.call("PUT", G + "/admins", {"admins": [ana.id, cy.id]})
ana.call("PUT", G + "/keep", {"keep_s": 86400})
pup = Node("Puppet")
time.sleep(12)
lost_at = time.time()
time.sleep(3)
for it in rest * (not CONTROL):
    it.restart()
time.sleep(8)
chosen = [ana] + [mx] * ("--max" in sys.argv)
if "--puppet" in sys.argv:
    ana.add(g, pup)
    chosen += [mx, pup]
ana.call("PUT", G + "/admins", {"admins": [it.id for it in chosen]})
ana.call("PUT", G + "/keep", {"keep_s": None})
need(lambda: all(it.view(g)["keep_s"] is None for it in rest))
ana.remove(g, ben)
need(lambda: not cy.lists(g, ben))
time.sleep(8)
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
need(lambda: not cy.lists(g, ana))
time.sleep(15)
asked = [it for it in (mx, cy) if it.view(g).get("changed_by_lost")]
if asked:
    asked[0].do("group", "put-back", g)
    need(lambda: cy.view(g)["keep_s"] == mx.view(g)["keep_s"] == 86400)
    time.sleep(2)
view = cy.view(g)
admins = [it for it in (*rest, pup) if it.id in view["authority"]["admins"]]
say(view["authority"], "admins_lost:", view.get("admins_lost"), cy.members(g))
back = show(cy.cli("group", "bring-back", g))
faults = unless(admins == [cy] * (not is_open), f"the admins are {admins}")
faults += unless(view["keep_s"] == 86400, "the thief's end of expiry stands")
faults += unless(not back.returncode, "Cy can't bring back the thief's victim")
faults += unless(not cy.lists(g, pup), "the puppet stays")
if not is_open:
    faults += unless(mx.ask("PUT", G + "/admins", {"admins": [mx.id]})[0] != 200, "Max, no admin, takes the group")
verdict(faults)
