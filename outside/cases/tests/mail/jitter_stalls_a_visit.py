"""Q2. A courier has 250 short bundles for Kim, and stays beside her for a minute, on a link that loses nothing and
takes 15 to 40 ms. Kim must get them, and leave her own urgent message. Control: the link always takes 40 ms."""

import os
import random
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node


class JitteryAir(Air):
    least_s = 0

    def next_delay_s(self):
        return random.uniform(self.least_s, self.delay_s)


def has_visited(node):
    return node.get("/v1/mail")["carriers"][0]["state"] == "visited"


def visit(node):
    node.post("/v1/mail/visits")
    need(lambda: has_visited(node))


air = JitteryAir()
ana, kim, courier = [Node(n, air) for n in ("Ana", "Kim", "Courier")]
courier.call("PUT", "/v1/mail/bag", {"enabled": True})
g = ana.found("River", kim)
ana.send(g, "Hello")
kim.send(g, "Hello")
need(lambda: kim.texts() and ana.texts())
for it in (ana, kim):
    it.post("/v1/mail/carriers", {"card": courier.card()})
    visit(it)
air.split([kim])
for _ in range(250):
    ana.send(g, os.urandom(400).hex())
    visit(ana)
kim.send(g, "Help", urgent=True)
air.least_s, air.delay_s = 0.04 if CONTROL else 0.015, 0.04
air.split([ana])
began = time.monotonic()
kim.post("/v1/mail/visits")
is_over = until(lambda: has_visited(kim), 60)
say("over", is_over, f"after {time.monotonic() - began:.1f} s, with", got := len(kim.texts()) - 1, "of 250")
air.least_s = air.delay_s = 0
air.split([kim])
visit(ana)
verdict(
    unless(got == 250, "Kim lacks her mail") + unless(ana.comes_to_read("Help", 5), "the courier left without hers")
)
