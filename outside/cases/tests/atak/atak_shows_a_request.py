"""U9. Ana feeds ATAK two groups, and leaves and deletes one. Eve, with whom she shares nothing now, adds her
again, and places a marker. That is a request, so ATAK must not show it. Control: Eve does not add her again."""

import time

from harness.atak import Feed
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node, agree

ana, eve, *rest = [Node(it) for it in ("Ana", "Eve", "Fay", "Gus")]
own, g = ana.found("Own"), eve.found("River", ana, *rest)
atak = Feed(ana, own, g).connect()
ana.post(f"/v1/groups/{g}/leave")
need(lambda: not eve.lists(g, ana) and ana.standing(g) != "member")
ana.call("DELETE", f"/v1/groups/{g}")
time.sleep(3)
if not CONTROL:
    eve.post(f"/v1/groups/{g}/members", {"cards": [ana.card()]})
    need(lambda: ana.is_in(g) and agree(g, [ana, eve]) and ana.view(g)["is_request"])
eve.send(
    g,
    "Bridge is safe",
    position={"lat_e7": 297600000, "lon_e7": -953700000},
    extensions=[{"marker": {"symbol": "place"}}],
)
verdict(unless(not until(atak.names, 8), "ATAK shows the marker of a request"))
