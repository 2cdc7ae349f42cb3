"""I3. D leaves, deletes the group, is invited again, and is handed the last hour. D must then have that hour's text and
marker. Control: D does not delete it."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand, quotes
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}

air = Air()
a, b, c, d = [Node(it, air) for it in "ABCD"]
g = a.found("Ops", b, c, d)
G = f"/v1/groups/{g}"
m = a.send(g, "Gas leak", position=POS, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: d.markers(g) and a.state(g, m) == "saved")
d.post(G + "/leave")
need(lambda: d.standing(g) == "out" and not a.lists(g, d))
time.sleep(2)
if not CONTROL:
    d.call("DELETE", G)
    say("erased:", bool(until(lambda: d.of("deleted"), 30)))
a.send(g, "meanwhile")
a.add(g, d)
time.sleep(3)
say("plan:", a.post(G + "/handovers/plan", {"to": [d.id], "hours": 1}))
h = hand(g, a, [d])
say("quoted:", quotes(g, d, h), "remainder:", a.get(f"{G}/messages/{h}/remainder")["handover"]["messages"])
has_markers = until(lambda: d.markers(g), 30)
verdict(unless(has_markers, f"D's map is empty, and A's has {a.markers(g)}. D's texts: {d.texts()}"))
