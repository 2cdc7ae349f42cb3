"""N6. Sam was out of the box's reach when he fell asleep, and wakes beside it. A removal has lain there for a while.
His first message must not be for the removed member. Control: his last visit had succeeded."""

import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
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
air.delay_s = 0.1
if not CONTROL:
    air.split([sam])
    visit(sam, "out_of_reach")
sam.process.send_signal(signal.SIGSTOP)
air.split([sam], [xan, ben])
ana.call("DELETE", f"/v1/groups/{g}/members/{xan.id}?for_cause=true")
time.sleep(2)
visit(ana, "visited")
time.sleep(10)
air.split([ana], [xan])
sam.process.send_signal(signal.SIGCONT)
time.sleep(0.3)
sam.send(g, "Not for Xan")
need(lambda: not sam.lists(g, xan))
air.heal()
verdict(unless(not xan.comes_to_read("Not for Xan", 15), "the removed member reads it"))
