"""I1. A marker is kept for good. Expiry is turned on, and D joins, is handed the marker, and takes it off. Once that
has expired, the marker must still be off: for C who was off, and in a new handover. Control: B takes it off."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, until, verdict
from harness.handover import hand, quotes
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}

air = Air()
a, b, c, d, e = [Node(it, air) for it in "ABCDE"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
m = a.send(g, "Safe crossing", position=POS, extensions=[{"marker": {"symbol": "hazard"}}])
a.send(g, "hello")
need(lambda: b.markers(g) and c.markers(g))
a.call("PUT", G + "/keep", {"keep_s": 60})
a.add(g, d)
hand(g, a, [d])
need(lambda: d.markers(g))
c.stop()
by = b if CONTROL else d
off = by.send(g, "gone", extensions=[{"unmark": {"of": m}}])
need(lambda: by.state(g, off) == "saved" and not a.markers(g) and not b.markers(g))
say("the removal has expired:", until(lambda: not any(it.has(off) for it in (a, b, d)), 140, 1))
c.start()
a.add(g, e)
say("quoted:", quotes(g, e, hand(g, a, [e])))
b.kill()
b.wipe()
b.start()
need(lambda: b.is_in(g))
b.post(G + "/accept")
need(lambda: b.has(m))
time.sleep(20)
maps = {it: it.get(G + "/map")["markers"] for it in (a, b, c, e)}
verdict([f"{it} has the marker, is_unconfirmed={at[0].get('is_unconfirmed', False)}" for it, at in maps.items() if at])
