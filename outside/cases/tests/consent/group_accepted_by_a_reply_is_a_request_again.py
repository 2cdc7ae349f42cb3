"""I1006. Sam is invited by a stranger, and accepts the group by writing in it. A minute later he loses his disk. All
members are in reach, and his own messages come back. The group must be his again: an SOS in it rings, and his own
goes there.

Control: he also posts `accept`, before he writes.
"""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.teams import lose_disk, people, ringing, settle, team

ana, ben, cy, sam = people("Ana", "Ben", "Cy", "Sam")
g = team("River", ana, ben, cy)
ana.post(f"/v1/groups/{g}/members", {"cards": [sam.card()]})
need(lambda: sam.is_in(g) and sam.view(g)["is_request"])
settle(g, ana, ben, cy, sam)
if CONTROL:
    sam.post(f"/v1/groups/{g}/accept")
reply = sam.send(g, "Sam here, on my way")
need(lambda: sam.state(g, reply) == "saved" and not sam.view(g)["is_request"])
time.sleep(60)
lose_disk(sam)
need(lambda: sam.is_in(g) and not sam.view(g)["is_in_doubt"] and sam.has(reply))
until(lambda: not sam.view(g)["is_request"], 30)
call = ben.post("/v1/sos", {})["id"]
need(lambda: call in ringing(ana))
does_ring = until(lambda: call in ringing(sam), 20)
is_request = sam.view(g)["is_request"]
status, own = sam.ask("POST", "/v1/sos", {})
say("is a request:", is_request, "his own SOS:", status, own)
is_heard = status == 200 and until(lambda: own["id"] in ringing(ana), 20)
verdict(
    unless(not is_request, "the group in which Sam has written is a request again")
    + unless(does_ring, "Ben's SOS does not ring at Sam's")
    + unless(is_heard, "Sam's own SOS does not reach the group")
)
