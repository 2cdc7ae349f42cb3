"""C6. A connected group has had expiry for longer than its time to keep. The link fails, a message is written, and a
stick is carried across at once. The message must cross the first time. Control: the time to keep is an hour."""

import time

from harness.air import Air
from harness.case import CONTROL, ROOT, need, say, until, verdict
from harness.node import Node

air = Air()
base, boat, cara = Node("Base", air), Node("Boat", air), Node("Cara", air)
g = base.found("River", boat, cara)
base.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 3600 if CONTROL else 60})
for _ in range(7):
    for it in base, boat, cara:
        it.send(g, "Radio check")
    time.sleep(10)
cara.side = 1
order = base.send(g, "Evacuate the south camp", urgent=True)
need(lambda: boat.has(order))
base.do("mail", "write", ROOT / "stick")
say(cara.do("mail", "load", ROOT / "stick"))
verdict(["the stick did not bring the message, which is seconds old"] * (not until(lambda: cara.has(order), 5)))
