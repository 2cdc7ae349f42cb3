"""W1. While Ben is off, Ana renames each of eight groups, unmakes the admin Max, and chooses expiry. Cy runs all
along. Over a minute later her device is lost; no thief touches it. Ben comes on and catches up. The officer revokes
it, with the true time. All that Ana chose before must stand. Control: Ben comes on before the loss. --copy: his
folder is put back. --erase: Ana had ended a short expiry instead, and Cy and Max are off for the 15 s after the
report."""

import sys
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import organisation

NAMES, ERASE = [f"G{n}" for n in range(8)], "--erase" in sys.argv
before, after = (60, None) if ERASE else (None, 86400)
base, ana, ben, cy, mx = organisation(
    [(n, n == "Base", ";".join(NAMES) * (n != "Base")) for n in ("Base", "Ana", "Ben", "Cy", "Max")]
)
groups = [ben.view(it)["id"] for it in NAMES]
names = {it.id: it.name for it in (ana, ben, cy, mx)}


def choose(admins, keep_s, name):
    for g in groups:
        ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [it.id for it in admins]})
        ana.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": keep_s})
        ana.call("PUT", f"/v1/groups/{g}/name", {"name": name})


def caught_up(node, name):
    need(lambda: all(node.view(g).get("name") == name for g in groups))


def settings(g):
    view = cy.view(g)
    return view["name"], view["keep_s"], sorted(names[it] for it in view["authority"]["admins"])


choose([ana, ben, cy, mx], before, "old")
caught_up(ben, "old")
time.sleep(2)
ben.stop()
if "--copy" in sys.argv:
    ben.back_up()
    ben.start()
choose([ana, ben, cy], after, "new")
caught_up(cy, "new")
if CONTROL:
    ben.start()
    caught_up(ben, "new")
time.sleep(70)
ana.stop()
lost_at = time.time()
time.sleep(3)
if "--copy" in sys.argv:
    ben.stop()
    ben.restore()
if not CONTROL:
    ben.start()
caught_up(ben, "new")
time.sleep(5)
if ERASE:
    cy.stop()
    mx.stop()
base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
if ERASE:
    time.sleep(15)
    cy.start()
    mx.start()
need(lambda: not any(cy.lists(g, ana) for g in groups))
time.sleep(20)
faults = [f"name, keep and admins are {settings(g)}" for g in groups if settings(g) != ("new", after, ["Ben", "Cy"])]
for g in [g for g in groups if settings(g)[1] == 60][:1]:
    m = cy.send(g, "for good")
    need(lambda: cy.state(g, m) == "saved" and "for good" in mx.texts())
    faults += unless(not until(lambda: "for good" not in mx.texts() + ben.texts(), 150, 1), "a saved message is erased")
for g in [g for g in groups if "Max" in (settings(g)[2] or ["Max"])][:1]:
    mx.ask("POST", f"/v1/groups/{g}/members", {"cards": [base.card()]})
    faults += unless(not until(lambda: ben.lists(g, base), 5), "Max, who was unmade, adds someone")
verdict(faults)
