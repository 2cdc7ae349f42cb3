"""I77. Under 0.3.0 Lead marks a hazard, and a later joiner removes Lead, who is cut off and marks another too late. All
upgrade. Each member must keep the first and not the second, and so must one who then loses its disk, with no other
reader left. Control: all of it happens after the upgrade."""

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, until, verdict
from harness.node import Node

air, OLD = Air(), PROGRAM if CONTROL else released("0.3.0")
a, lead, away, relief = nodes = [Node(it, air, program=OLD) for it in ("A", "Lead", "Away", "Relief")]
g = a.found("Ops", lead, away)


def mark(text):
    return lead.send(g, text, position={"lat_e7": 1, "lon_e7": 2}, extensions=[{"marker": {"symbol": "hazard"}}])


def faults(node):
    is_marked = late in {it["id"] for it in node.of("shown") if it["after_removal"]} - set(node.ids("cleared"))
    return [] if is_marked and node.markers(g) == ["Live wire"] else [f"{node} has {node.markers(g)}"]


first = mark("Live wire")
need(lambda: lead.state(g, first) == "saved")
air.split([lead])
a.add(g, relief)
need(lambda: relief.is_in(g) and away.lists(g, relief))
relief.remove(g, lead)
need(lambda: not a.lists(g, lead) and not away.lists(g, lead))
late = mark("Too late")
air.heal()
need(lambda: a.has(late) and away.has(late), 60)
for it in nodes:
    it.stop()
    it.start(PROGRAM)
news = a.send(g, "Upgraded")
need(lambda: away.has(news), 60)
wrong = faults(a) + faults(away)
a.post(f"/v1/groups/{g}/leave")
need(lambda: not relief.lists(g, a), 60)
a.stop()
away.kill()
away.wipe()
away.start(PROGRAM)
need(lambda: away.is_in(g), 60)
away.post(f"/v1/groups/{g}/accept")
need(lambda: away.has(late), 60)
until(lambda: not faults(away), 30)
verdict(wrong + faults(away))
