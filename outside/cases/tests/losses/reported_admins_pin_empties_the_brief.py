"""I691. Ana is cut off, and reports another admin's phone lost. Its thief then pins a brief, which Ben gets. After the
heal both must have the true brief. Control: the group has no admins."""

import time

from harness.air import Air
from harness.case import CONTROL, need, until, verdict
from harness.node import Node, agree

air = Air()
ana, ben, thief = [Node(it, air) for it in ("Ana", "Ben", "Stolen")]
g = ana.found("Ops", ben, thief)


def faults() -> list[str]:
    return [f"{it}'s brief is {it.brief(g)}" for it in (ana, ben) if it.brief(g) != ["True"]]


if not CONTROL:
    ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [ana.id, thief.id]})
    need(lambda: thief.id in thief.view(g)["authority"]["admins"])
ana.pin(g, "True")
need(lambda: ben.brief(g) and thief.brief(g))
air.split([ana])
ana.post(f"/v1/people/{thief.id}/lost")
# A report's date is in whole seconds, and the pin has to come after it.
time.sleep(4)
fake = thief.pin(g, "Fake")
need(lambda: ben.brief(g) == ["Fake"])
air.heal()
need(lambda: agree(g, [ana, ben]) and not ben.lists(g, thief) and ana.has(fake))
until(lambda: not faults(), 30)
verdict(faults())
