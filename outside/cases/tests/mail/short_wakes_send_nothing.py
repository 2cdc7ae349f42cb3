"""M1. Sam's box is out of reach, and his members are beside him. He wakes for 3 s at a time, and writes in the
first wake. It must go out. Control: he knows no box."""

import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
ana, ben = Node("Ana", air), Node("Ben", air)
sam = Node("Sam", air, flags=["--sleeps"])
box = Node("Box", air)
box.call("PUT", "/v1/mail/bag", {"enabled": True})
g = ana.found("River", sam, ben)


def visit(state):
    sam.post("/v1/mail/visits")
    need(lambda: sam.get("/v1/mail")["carriers"][0]["state"] == state)


time.sleep(3)
if not CONTROL:
    sam.post("/v1/mail/carriers", {"card": box.card()})
    visit("visited")
    air.split([box])
    visit("out_of_reach")
m = None
for wake in range(5):
    sam.process.send_signal(signal.SIGSTOP)
    time.sleep(13)
    sam.process.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    m = m or sam.send(g, "Help", urgent=True)
    got = ana.comes_to_read("Help", 2.7)
    say("wake", wake, "read:", got, sam.state(g, m))
    if got:
        break
verdict(unless(got and wake == 0, f"the urgent message waited for {wake + (not got)} wakes"))
