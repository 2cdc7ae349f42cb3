"""I690. Ana is cut off, and Ben pins a new brief, which Cy gets. Ana makes herself and Ben the first admins. After the
heal all must have Ben's brief. Control: she chooses them after the heal."""

from harness.air import Air
from harness.case import CONTROL, need, until, verdict
from harness.node import Node

air = Air()
nodes = ana, ben, cy = [Node(it, air) for it in ("Ana", "Ben", "Cy")]
g = ana.found("Ops", ben, cy)


def faults() -> list[str]:
    return [f"{it}'s brief is {it.brief(g)}" for it in nodes if "The school is flooded" not in it.brief(g)]


ana.pin(g, "Staging is at the school")
need(lambda: ben.brief(g) and cy.brief(g))
air.split([ana])
new = ben.pin(g, "The school is flooded")
need(lambda: cy.has(new))
if CONTROL:
    air.heal()
    need(lambda: not faults())
ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [ana.id, ben.id]})
air.heal()
need(lambda: ana.has(new) and all(it.view(g)["authority"]["admins"] for it in nodes))
until(lambda: not faults(), 30)
verdict(faults())
