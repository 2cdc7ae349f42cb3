"""Q3. Sam is in 20 quiet groups, reaches only his box, over a radio link of 150 ms each way, and is awake for 4 s at a
time. His urgent message must be in the box within eight wakes. Control: one wake lasts 30 s."""

import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
ana, ben, box = [Node(n, air) for n in ("Ana", "Ben", "Box")]
sam = Node("Sam", air, flags=["--sleeps"])
box.call("PUT", "/v1/mail/bag", {"enabled": True})
groups = [ana.found(f"Team {n}", sam, ben) for n in range(20)]


def visit(node):
    node.post("/v1/mail/visits")
    need(lambda: node.get("/v1/mail")["carriers"][0]["state"] == "visited", 120)


time.sleep(3)
for it in (ana, sam):
    it.post("/v1/mail/carriers", {"card": box.card()})
for it in (ana, sam) * 3:
    visit(it)
air.split([sam, box])
air.delay_s, m = 0.15, None
for wake in range(8):
    sam.process.send_signal(signal.SIGSTOP)
    time.sleep(12)
    sam.process.send_signal(signal.SIGCONT)
    m = m or sam.send(max(groups), "Help", urgent=True)
    time.sleep(30 if CONTROL else 4)
    say(
        "wake",
        wake,
        sam.state(max(groups), m),
        sam.get("/v1/mail")["carriers"][0]["state"],
        box.get("/v1/mail")["bag"]["bundles"],
    )
    if CONTROL:
        break
sam.process.send_signal(signal.SIGSTOP)
air.delay_s = 0
air.split([sam])
visit(ana)
verdict(unless(ana.comes_to_read("Help", 5), "after 32 s awake beside the box, the message has not been left there"))
