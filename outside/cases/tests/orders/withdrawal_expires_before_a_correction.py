"""Q11. A group keeps messages for ten hours, and later for one. A's marker is moved after nine hours, and withdrawn
after thirteen, when its first version has expired. D was off for that, and is back 90 minutes later. The marker must
not be on its map. Control: it is withdrawn while its first version is still there."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a, b, c, d = nodes = [Node(n, shim=True) for n in "ABCD"]
g = a.found("Ops", b, c, d)
G = f"/v1/groups/{g}"


def hours(count, who):
    for it in who:
        it.run_on(int(count * 3600))
    time.sleep(8)


a.call("PUT", G + "/keep", {"keep_s": 36000})
m = a.send(
    g,
    "Safe crossing",
    position={"lat_e7": 295000000, "lon_e7": -951000000},
    extensions=[{"marker": {"symbol": "hazard"}}],
)
need(lambda: all(it.has(m) for it in nodes))
hours(9, nodes)
moved = a.post(G + "/messages", a.get(f"{G}/messages/{m}/correction")["correction"] | {"text": "Safe crossing, moved"})[
    "id"
]
need(lambda: all(it.has(moved) for it in nodes))
a.call("PUT", G + "/keep", {"keep_s": 3600})
if not CONTROL:
    hours(4, nodes)
    need(lambda: not a.has(m), 90)
d.stop()
ended = a.post(G + "/messages", a.get(f"{G}/messages/{moved}/correction")["withdrawal"])["id"]
need(lambda: a.state(g, ended) == "saved")
hours(1.5, [a, b, c])
until(lambda: not any(it.has(ended) for it in (a, b, c)), 20)
d.start()
until(lambda: not d.markers(g), 20)
say("markers", [it.markers(g) for it in nodes], "withdrawal", [it.has(ended) for it in nodes])
verdict(unless(not any(it.markers(g) for it in nodes), "the withdrawn marker stands"))
