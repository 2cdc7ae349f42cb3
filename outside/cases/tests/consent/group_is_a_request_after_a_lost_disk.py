"""I1007. A colleague puts a desk in a second group, which so needs no accepting, and goes off shift. After a lost disk
that group is a stranger's request: nothing in it rings, and the desk's own SOS leaves it out.

With --control the colleague stays.
"""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node
from harness.teams import ringing, team

ana, bram, chidi, emil, fay, desk = (Node(name) for name in ("Ana", "Bram", "Chidi", "Emil", "Fay", "Desk"))
river = team("River", ana, bram, chidi, emil, desk)
medical = team("Medical", ana, bram, fay)
ana.post(f"/v1/groups/{medical}/members", {"cards": [desk.card()]})
need(lambda: desk.is_in(medical))
time.sleep(5)
if not CONTROL:
    for name in ("River", "Medical"):
        ana.do("group", "leave", name)
    need(lambda: not desk.lists(river, ana) and not desk.lists(medical, ana))
fay.send(medical, "Radio check", urgent=True)
need(lambda: ringing(desk), 10, what="the group did not ring before the loss")
time.sleep(15)  # The desk leaves its settings with the others.

desk.stop()
desk.wipe()
desk.start()
need(lambda: desk.is_in(medical) and desk.is_in(river) and not desk.view(river)["is_request"])
call = fay.post("/v1/sos", {})["id"]
need(lambda: any("sos" in str(it.get("extensions")) for it in desk.of("shown", "ahead")))
does_ring = until(lambda: call in ringing(desk), 90, 1)
show(desk.cli("group", "list"))
show(desk.cli("doctor"))
own = desk.post("/v1/sos", {})["id"]
[groups] = [it["groups"] for it in desk.get("/v1/sos") if it["id"] == own]
verdict(
    unless(does_ring, "an SOS in Medical has been on the desk's disk for 90 s, and does not ring")
    + unless(medical in groups, "the desk's own SOS does not go to Medical")
)
