"""U10. One ATAK reads two feeds, one for each group. Ben shares with both, and hides from one. ATAK must
still show him. Control: one feed has both groups."""

import time

from harness.atak import Feed
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

ana, ben = Node("Ana"), Node("Ben")
groups = [ana.found(it, ben) for it in ("River", "Boats")]
lines = [Feed(ana, *it).connect() for it in ([groups] if CONTROL else [[g] for g in groups])]
lines[-1].spots = lines[0].spots  # ATAK has one map, by uid.


def names():
    return [it.names() for it in lines][-1]


for g in groups:
    ben.call("PUT", f"/v1/groups/{g}/location", {"hours": 8})
ben.call("PUT", "/v1/location", {"position": {"lat_e7": 297600000, "lon_e7": -953700000}})
need(lambda: all(ana.get(f"/v1/groups/{g}/map")["members"] for g in groups))
time.sleep(3)
need(names)
ben.call("DELETE", f"/v1/groups/{groups[0]}/location")
need(lambda: not ana.get(f"/v1/groups/{groups[0]}/map")["members"])
time.sleep(4)
verdict(unless(until(names, 20), "Ben is on the map of Boats, and deleted from ATAK"))
