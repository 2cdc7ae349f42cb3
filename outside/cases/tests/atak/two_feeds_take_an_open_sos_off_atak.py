"""I963. One feed takes an SOS off ATAK's map while another feed's group has it open. A desk feeds Boats and Medical
to one ATAK, by a feed each. Ana is in both, and calls. The desk then leaves and deletes Boats. In the control one
feed has both groups."""

import time

from harness.atak import Feed
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node
from harness.teams import team

ana, desk, ben = Node("Ana"), Node("Desk"), Node("Ben")
boats, medical = team("Boats", ana, desk, ben), team("Medical", ana, desk, ben)
feeds = [Feed(desk, boats, medical)] if CONTROL else [Feed(desk, boats), Feed(desk, medical)]
lines, spots = [it.connect() for it in feeds], {}
for line in lines:
    line.spots = spots  # ATAK has one map for all of its servers.


def names():
    return [line.names() for line in lines][-1]


ana.post("/v1/sos", {"location": {"position": {"lat_e7": 112440000, "lon_e7": 1250035000}}})
need(lambda: "SOS Ana" in names())
time.sleep(5)
names()
desk.post(f"/v1/groups/{boats}/leave")
need(lambda: desk.ask("DELETE", f"/v1/groups/{boats}")[0] == 200)
until(lambda: "SOS Ana" not in names(), 10)
until(lambda: "SOS Ana" in names(), 60)
assert desk.get(f"/v1/groups/{medical}/map")["sos"] and desk.get("/v1/sos")
say("ATAK shows", names())
verdict(unless("SOS Ana" in names(), "the SOS is open in Medical, and has been off ATAK's map for a minute"))
