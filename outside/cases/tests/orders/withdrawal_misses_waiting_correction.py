"""C1. A node restarts out of reach, so its messages wait. Its user corrects an order and a marker, and then withdraws
both; changes the brief twice; and tries to forward withdrawn words. Once it is in reach, what was withdrawn must
stand nowhere. Control: the same split, without the restart."""

import time

from harness.air import Air
from harness.case import CONTROL, need, until, verdict
from harness.node import Node

air = Air()
base, boat, cara = Node("Base", air), Node("Boat", air), Node("Cara", air)
g, other = base.found("River", boat, cara), base.found("Medical", boat, cara)
marker = base.do("map", "mark", g, "29.75,-95.36", "Crossing")
order = base.do("send", g, "Cross at gate 4", "--acknowledge", "everyone")
note = base.send(g, "Wrong words")
need(lambda: boat.has(note) and cara.has(note))
base.side = 1
if not CONTROL:
    base.restart()
base.do("correct", g, marker, "Safe crossing")
base.do("withdraw", g, marker, "Washed out")
corrected = base.do("correct", g, order, "Cross at gate 9")
base.do("withdraw", g, order, "Do not cross")
base.do("brief", g, "Staging is at the school")
base.do("brief", g, "Staging is at the mill")
last = base.do("withdraw", g, note)
forward = base.cli("forward", g, note, other)
base.side = 0
need(lambda: boat.has(last), 60)
time.sleep(5)
faults = []
if boat.markers(g):
    faults.append(f"the withdrawn marker is on the map: {boat.markers(g)} at Boat, {base.markers(g)} at Base")
if corrected in [it["what"]["shown"]["id"] for each in boat.get("/v1/app/conversations") for it in each["pinned"]]:
    faults.append(
        f"the cancelled order 'Cross at gate 9' is pinned at Boat; to acknowledge it gives "
        f"{boat.ask('POST', f'/v1/groups/{g}/messages/{corrected}/acknowledge')}"
    )
if boat.brief(g) != ["Staging is at the mill"]:
    faults.append(f"the brief is {boat.brief(g)}")
if forward.returncode == 0 and until(lambda: boat.has(forward.stdout.strip())):
    faults.append("words that the forwarder itself had withdrawn were forwarded")
verdict(faults)
