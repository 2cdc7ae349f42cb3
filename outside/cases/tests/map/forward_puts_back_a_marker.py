"""Y6. A marker is taken off, which B knows. B forwards its message. No map may show it as a current marker. Control:
it is withdrawn instead, and the forward refused."""

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

a, b, j = [Node(n) for n in "ABJ"]
g, to = a.found("Ops", b), b.found("Air", j)
G = f"/v1/groups/{g}"
m = a.send(
    g,
    "Landing zone",
    position={"lat_e7": 297600000, "lon_e7": -953700000},
    extensions=[{"marker": {"symbol": "place"}}],
)
need(lambda: b.markers(g))
end = (
    a.get(f"{G}/messages/{m}/correction")["withdrawal"]
    if CONTROL
    else {"text": "", "extensions": [{"unmark": {"of": m}}]}
)
a.post(G + "/messages", end)
need(lambda: not b.markers(g))
status, sent = b.ask("POST", f"{G}/messages/{m}/forward", {"to": to})
if status == 200:
    need(lambda: j.has(sent["id"]))
say(status, j.markers(to))
verdict(unless(not j.markers(to), "a marker known to be taken off is on the other group's map, as new"))
