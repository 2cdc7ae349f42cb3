"""S9. Once a user's own state has reached its 16 KB, the oldest of it is left out. The newest decisions must still
come back after a lost disk. (Here 650 groups fill it. The read marks of about 1,200 senders do so too.) Control: 450
groups, which fit."""

import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

user, pest, *colleagues = [Node(name) for name in ("user", "pest", "a", "b", "c")]
colleagues[0].found("Ops", user, *colleagues[1:])
for i in range(450 if CONTROL else 650):
    user.found(f"Notes {i}")
time.sleep(5)
user.call("PUT", f"/v1/blocked/{pest.id}")
time.sleep(30)
user.kill()
user.wipe()
user.start()
need(lambda: any(it["standing"] == "member" and not it["is_in_doubt"] for it in user.get("/v1/groups")), 60)
if not until(lambda: pest.id in user.get("/v1/blocked"), 30):
    verdict(["the latest decision, a block made 30 s before with three trustees in reach, has not come back"])
verdict([])
