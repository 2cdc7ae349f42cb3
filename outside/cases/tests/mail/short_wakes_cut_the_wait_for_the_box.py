"""H4. Sam's last visit succeeded. After three 1.5 s wakes out of reach he wakes beside the box, which holds a
removal, and whose link comes up 1.3 s later. His first message must not be for the removed. Control: no short
wakes."""

import os
import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
ana, sam, xan, ben = (Node(it, air, flags=["--sleeps"]) for it in ("Ana", "Sam", "Xan", "Ben"))
box = Node("Box", air)
box.call("PUT", "/v1/mail/bag", {"enabled": True})
g = ana.found("River", sam, xan, ben)
for it in ana, sam:
    it.post("/v1/mail/carriers", {"card": box.card()})


def visit(node, state):
    node.post("/v1/mail/visits")
    need(lambda: node.get("/v1/mail")["carriers"][0]["state"] == state)


time.sleep(3)
visit(sam, "visited")
if os.environ.get("FAR"):
    air.split([sam])
    visit(sam, "out_of_reach")
sam.process.send_signal(signal.SIGSTOP)
air.split([sam], [xan, ben])
ana.call("DELETE", f"/v1/groups/{g}/members/{xan.id}?for_cause=true")
time.sleep(2)
visit(ana, "visited")
time.sleep(10)
for _ in range(0 if CONTROL else int(os.environ.get("WAKES", 3))):
    sam.process.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    sam.process.send_signal(signal.SIGSTOP)
    time.sleep(12)
air.split([ana], [xan], [box])
sam.process.send_signal(signal.SIGCONT)
say("wakes")
time.sleep(0.3)
m = sam.send(g, "Not for Xan")
time.sleep(1)
say("state", sam.state(g, m), sam.get("/v1/mail")["carriers"][0]["state"])
air.split([ana], [xan])
need(lambda: not sam.lists(g, xan))
say("has the removal")
air.delay_s = 0
air.heal()
verdict(unless(not xan.comes_to_read("Not for Xan", 15), "the removed member reads it"))
