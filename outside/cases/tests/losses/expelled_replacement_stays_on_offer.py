"""I46. As the guide says where no officer is at hand, Ben reports Ana's device lost and adds her new one. He then
removes that for cause. An officer is told of the loss, and enrols the new device as its replacement. (--third: that is
lost and replaced in turn.) Cy must not be asked to let her in. Control: it was confirmed before it was expelled."""

import sys
import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

base, ben, ana, cy = organisation([("Base", True, "")] + [(it, False, "Team") for it in ("Ben", "Ana", "Cy")])
g, new = ben.view("Team")["id"], Node("Ana")
old = ben.send(g, "old")
need(lambda: ben.state(g, old) == "saved")
time.sleep(6)
ana.stop()
lost_at = time.time()
time.sleep(3)
ben.do("lost", ana.id)
ben.add(g, new)


def tell_the_officer():
    base.do("lost", ana.id, "--since", f"{int(time.time() - lost_at)}s")
    new.do("org", "enrol", base.do("org", "certify", new.card(), "--name", "Ana", "--replaces", ana.id))


if CONTROL:
    tell_the_officer()
    confirm(ben, g, new)
ben.do("group", "remove", g, new.id, "--for-cause")
need(lambda: not cy.lists(g, new))
if not CONTROL:
    tell_the_officer()
if "--third" in sys.argv:
    time.sleep(10)
    base.do("lost", new.id, "--since", "1s")
    new = replace(base, new)
time.sleep(3)
until(lambda: cy.view(g)["replacements"], 8)
show(cy.cli("group", "show", g))
done = show(cy.cli("group", "confirm", g, new.id))
until(lambda: new.is_in(g) and ben.lists(g, new), 5)
ben.send(g, "secret")
new.comes_to_read("secret", 8)
verdict(unless(done.returncode, f"the expelled person is offered, seated, and reads {new.texts()}"))
