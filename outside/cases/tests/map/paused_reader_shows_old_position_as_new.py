"""F6. A position that waited for a paused node is shown with the age that it had when it was sent, for as long as it
is kept. Three of twelve are paused, so that the giver, who first asks three, is unlikely to notice all. In the
control nothing is paused."""

import signal
import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

radio, boat, *others = [Node(it) for it in ["Radio", "Boat 1", *(f"Desk {n}" for n in range(10))]]
group, paused = radio.found("River", boat, *others), others[:3]
time.sleep(3)
for node in boat, *others, radio:
    node.send(group, "here")
    time.sleep(0.3)
time.sleep(4)
boat.cli("map", "share", group)
for node in [] if CONTROL else paused:
    node.process.send_signal(signal.SIGSTOP)
boat.cli("map", "here", "29.76,-95.37")
given, members = time.monotonic(), lambda node: node.get(f"/v1/groups/{group}/map")["members"]
need(lambda: members(boat))
time.sleep(2)
boat.stop()
time.sleep(70)
for node in paused:
    node.process.send_signal(signal.SIGCONT)
time.sleep(8)
true = time.monotonic() - given
print("ages:", [[it["age_s"] for it in members(node)] for node in others])
verdict(
    [
        f"the position is {true:.0f} s old, and a node that was paused says {it['age_s']} s"
        for node in paused
        for it in members(node)
        if it["age_s"] < true - 20
    ]
)
