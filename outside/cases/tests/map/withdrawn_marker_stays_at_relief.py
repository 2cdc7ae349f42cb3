"""I31. Across a split, Scout withdraws one marker and moves another while Base hands both to Relief. After the heal
and the remainder, Relief's map must be as the others'. Control: Scout does so after the heal."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node, agree

air = Air()
base, scout, relief = [Node(n, air) for n in ("Base", "Scout", "Relief")]
g = base.found("River", scout)
G = f"/v1/groups/{g}"
ford, zone = [scout.do("map", "mark", g, "29.76,-95.37", it) for it in ("Safe crossing", "Landing zone")]
need(lambda: len(base.markers(g)) == 2)
air.split([scout])
base.add(g, relief)
h = hand(g, base, [relief])
if CONTROL:
    air.heal()
    need(lambda: agree(g, [base, scout, relief]))
scout.do("withdraw", g, ford)
moved = scout.do("correct", g, zone, "--position", "29.9,-95.1")
air.heal()
need(lambda: base.has(moved) and all(it["is_outdated"] for it in relief.get(f"{G}/messages/{h}/quotes")["quotes"]))
if not CONTROL:
    hand(g, base, [relief])
is_right = until(lambda: relief.markers(g) == ["Landing zone"], 40)
say(relief.do("map", "show", g))
verdict(unless(is_right, "Relief's map keeps markers that its own node calls corrected or withdrawn"))
