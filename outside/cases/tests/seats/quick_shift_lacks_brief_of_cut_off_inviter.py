"""I325. Ana adds the new shift, and her device dies as soon as Ben has heard of that. The new shift removes both at
once, and must have the brief. Control: it waits for the brief first."""

import random

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node


class Trickle:
    """As a node's `deaf_to`, it lets through only as many of one sender's datagrams as are allowed."""

    def __init__(self, sender):
        self.sender, self.allowed = sender, 3

    def __contains__(self, person):
        if person != self.sender.id:
            return False
        if not self.allowed:
            return True
        self.allowed -= 1
        return False


air = Air()
ana, ben, nia, mo = (Node(it, air) for it in ("Ana", "Ben", "Nia", "Mo"))
g = ana.found("Ops", ben)
# Its copy is too long to share a datagram with the join.
ana.pin(g, random.randbytes(2000).hex())
need(lambda: ben.brief(g))
ben.deaf_to, nia.deaf_to, mo.deaf_to = Trickle(ana), {ana.id}, {ana.id}
ana.post(f"/v1/groups/{g}/members", {"cards": [nia.card(), mo.card()]})


def has_ben_heard():
    if until(lambda: ben.lists(g, nia), 0.2, 0.02):
        return True
    ben.deaf_to.allowed = 2
    return False


need(has_ben_heard)
ana.kill()
need(lambda: nia.is_in(g) and mo.is_in(g))
for it in nia, mo:
    it.post(f"/v1/groups/{g}/accept")
if CONTROL:
    need(lambda: nia.brief(g))
nia.remove(g, ben), nia.remove(g, ana)
need(lambda: ben.standing(g) == "out")
verdict(unless(until(lambda: nia.brief(g), 300), "the new shift has no brief"))
