"""I1009. Sam's disk has 350 MB free, and messages are said to stop at 128. A colleague puts him in Medical, which so
needs no accepting, and he only reads there. An urgent message and an SOS in Medical must ring at his device. It
needs `unshare`.

Control: he has once written a word in Medical.
"""

import time

from harness.case import CONTROL, need, say, small_disk, unless, until, verdict
from harness.node import Node
from harness.teams import people, ringing, team

disk = small_disk(350)
ana, ben, cy = people("Ana", "Ben", "Cy")
sam = Node("Sam", data=disk / "sam")
team("River", ana, sam)
g = team("Medical", ana, ben, cy)
ana.post(f"/v1/groups/{g}/members", {"cards": [sam.card()]})
need(lambda: sam.is_in(g) and not sam.view(g)["is_request"])
if CONTROL:
    sam.send(g, "Here")
time.sleep(3)
alarms = {ana.send(g, "Leave the valley", urgent=True), ben.post("/v1/sos", {})["id"]}
need(lambda: alarms <= set(ringing(cy)))
does_ring = until(lambda: alarms <= set(ringing(sam)), 60)
spare_mb = sam.get("/v1/disk")["spare_bytes"] // 10**6
say("shortage:", sam.view(g)["shortage"])
verdict(unless(does_ring, f"neither the urgent message nor the SOS reaches Sam, whose node has {spare_mb} MB to spare"))
