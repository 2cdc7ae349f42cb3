"""C11. The ICS 309 says who has not acknowledged an order, and who was unable. That must not change because they have
left the group at the end of their shift. Control: nobody leaves."""

from harness.case import CONTROL, need, say, verdict
from harness.node import Node

base, boat, cara, dan = Node("Base"), Node("Boat"), Node("Cara"), Node("Dan")
g = base.found("River", boat, cara, dan)
order = base.send(g, "Evacuate the levee", acknowledge="everyone")
need(lambda: all(it.has(order) for it in (boat, cara, dan)))
boat.do("acknowledge", g, order)
cara.do("unable", g, order, "No fuel")


def line():
    return next(it for it in base.get("/v1/log")["lines"] if it["id"] == order)


def tally():
    return next(it["tally"] for it in base.get(f"/v1/app/conversations/{g}/entries")["entries"] if it["tally"])


need(lambda: line()["acknowledged"] and "unable: Cara" in line()["notes"])
before = line()["notes"]
say("before:", before, tally())
if not CONTROL:
    cara.do("group", "leave", g)
    dan.do("group", "leave", g)
    need(lambda: len(base.view(g)["members"]) == 2)
after = line()["notes"]
say("after: ", after, tally())
verdict([f"the order's line has lost {it!r}" for it in before if it not in after])
