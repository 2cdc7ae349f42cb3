"""L1. Sam's last visit was cut short, and he has unsaved messages in five groups. He wakes beside a box, 150 ms away,
that holds a removal in a sixth. His first message there must not be for the removed.
Control: no visit was cut short."""

import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
ana, sam, xan, ben = (Node(it, air, flags=["--sleeps"]) for it in ("Ana", "Sam", "Xan", "Ben"))
box = Node("Box", air)
box.call("PUT", "/v1/mail/bag", {"enabled": True})
g = ana.found("River", sam, xan, ben)
others = [sam.found(f"Other {n}", ben, xan) for n in range(5)]
for it in ana, sam:
    it.post("/v1/mail/carriers", {"card": box.card()})
def visit(node):
    node.post("/v1/mail/visits")
    need(lambda: node.get("/v1/mail")["carriers"][0]["state"] == "visited")
time.sleep(3)
visit(sam)
air.delay_s = 0.15
sam.post("/v1/mail/visits")
time.sleep(12 if CONTROL else 0.9)
air.split([sam], [xan, ben])
sent = [(it, sam.send(it, "Report")) for it in others]
need(lambda: all(sam.state(*it) == "sent" for it in sent))
need(lambda: CONTROL or sam.get("/v1/mail")["carriers"][0]["state"] == "out_of_reach")
time.sleep(25 if CONTROL else 15)
sam.process.send_signal(signal.SIGSTOP)
ana.call("DELETE", f"/v1/groups/{g}/members/{xan.id}?for_cause=true")
time.sleep(2)
visit(ana)
time.sleep(10)
air.split([ana], [xan, ben])
sam.process.send_signal(signal.SIGCONT)
say("wakes")
time.sleep(0.3)
m = sam.send(g, "Not for Xan")
until(lambda: sam.state(g, m) == "sent" or not sam.lists(g, xan))
say("state", sam.state(g, m), "lists Xan", sam.lists(g, xan))
need(lambda: not sam.lists(g, xan))
say("has the removal")
air.delay_s = 0
air.heal()
verdict(unless(not xan.comes_to_read("Not for Xan", 15), "the removed member reads it"))
