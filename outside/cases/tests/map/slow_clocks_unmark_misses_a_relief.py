"""I27. Across a split, Scout takes a marker off while Base hands it to Relief. Scout's clock is two hours slow. After
the heal it must come off Relief's map too. Control: Scout's clock is right."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node, agree

air = Air()
base, scout, relief = Node("Base", air), Node("Scout", air, shim=True), Node("Relief", air)
scout.set_clock(0 if CONTROL else -7200)
g = base.found("River", scout)
m = base.do("map", "mark", g, "29.76,-95.37", "Safe crossing")
need(lambda: scout.markers(g))
air.split([scout])
end = scout.do("map", "unmark", g, m)
base.add(g, relief)
h = hand(g, base, [relief])
need(lambda: relief.markers(g))
air.heal()
need(lambda: base.has(end) and not base.markers(g) and agree(g, [base, scout, relief]))
is_off = until(lambda: not relief.markers(g), 60)
say(relief.get(f"/v1/groups/{g}/map")["markers"], base.get(f"/v1/groups/{g}/messages/{h}/remainder"))
verdict(unless(is_off, "Relief's map keeps a marker that the others know to be off"))
