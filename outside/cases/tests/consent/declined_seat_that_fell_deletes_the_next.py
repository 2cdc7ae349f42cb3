"""I1005. In a split Eve invites Sam, who declines, while the other side removes Eve for cause. After the heal Ana
invites him, and he accepts and writes. His settings backup is up to date when he loses his disk. The group must come
back as accepted. When he is removed at the end of his shift, he must keep its history.

Control: he does not answer Eve's invitation.
"""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.teams import lose_disk, people, settle, team

air = Air()
ana, ben, cy, eve, sam = people("Ana", "Ben", "Cy", "Eve", "Sam", air=air)
g = team("River", ana, ben, cy, eve)
path = f"/v1/groups/{g}"
air.split([eve, sam])
eve.post(path + "/members", {"cards": [sam.card()]})
need(lambda: sam.is_in(g))
if not CONTROL:
    sam.call("DELETE", path)
    need(lambda: not eve.lists(g, sam))
ana.call("DELETE", path + f"/members/{eve.id}?for_cause=true")
time.sleep(15)
air.heal()
time.sleep(10)
ana.add(g, sam)
settle(g, ana, ben, cy, sam)
message = sam.send(g, "Here")
need(lambda: sam.state(g, message) == "saved")
# A block sends the backup at once, and its return shows that the backup has come back.
sam.call("PUT", f"/v1/blocked/{'ab' * 32}")
time.sleep(20)
lose_disk(sam)
need(lambda: sam.is_in(g) and not sam.view(g)["is_in_doubt"] and sam.get("/v1/blocked") and sam.has(message))
is_accepted = until(lambda: not sam.view(g)["is_request"], 20)
ana.remove(g, sam)
need(lambda: sam.standing(g) != "member")
time.sleep(15)
say("standing:", sam.standing(g), "erasures:", len(sam.of("deleted")))
verdict(
    unless(is_accepted, "the group that Sam accepted is a request again")
    + unless(sam.view(g) and sam.has(message), "once his seat has ended, the group and its messages are erased unasked")
)
