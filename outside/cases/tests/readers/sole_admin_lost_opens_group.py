"""G4. A group's only admin loses her device, and its replacement is confirmed. Any member can then add a stranger,
with no `group claim`. Control: the device is not reported."""

import time

from harness.case import CONTROL, need, show, verdict
from harness.node import Node
from harness.office import confirm, organisation, replace

ana, base, ben, cy = organisation([("Ana", 0, "Ops"), ("Base", 1, "Ops"), ("Ben", 0, "Ops"), ("Cy", 0, "Ops")])
g = base.view("Ops")["id"]
stranger = Node("Stranger")
ana.do("group", "admins", g, "Ana")
need(lambda: all(it.view(g)["authority"]["admins"] for it in (base, ben, cy)))
time.sleep(75)
ana.kill()
time.sleep(2)
if not CONTROL:
    base.do("lost", "Ana", "--since", "1s")
    need(lambda: not ben.lists(g, ana))
    time.sleep(3)
    print("after lost:", cy.view(g)["authority"])
    new = replace(base, ana)
    confirm(ben, g, new)
    time.sleep(3)
    print("new:", new.id)
print("now:", cy.view(g)["authority"])
verdict(
    ["a member who is no admin has added a stranger"]
    if show(cy.cli("group", "add", g, stranger.card())).returncode == 0
    else []
)
