"""I332. Under 0.2.0 a brief is handed to Relief for good, expiry is turned on, and the brief is replaced. The new one
expires at Relief, and all upgrade. The others must have it, and the old one must be outdated in the handover. Control:
all of it happens after the upgrade."""

import time

from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.handover import hand
from harness.node import Node

OLD = PROGRAM if CONTROL else released("0.2.0")
a, b, r = nodes = [Node(it, shim=True, program=OLD) for it in ["A", "B", "Relief"]]
g = a.found("Ops", b)
G = f"/v1/groups/{g}"
a.pin(g, "school")
a.add(g, r)
need(lambda: r.brief(g))
h = hand(g, a, [r])
a.call("PUT", G + "/keep", {"keep_s": 1200})
new = a.pin(g, "mill")


def marks():
    return [it["is_outdated"] for it in r.get(f"{G}/messages/{h}/quotes")["quotes"]]


def has_expired():
    r.run_on(300)
    time.sleep(1)
    return not r.has(new)


need(lambda: marks() == [True] and all(it.brief(g) == ["mill"] for it in nodes) and a.state(g, new) == "saved")
need(has_expired)
for it in nodes:
    it.stop()
    it.start(PROGRAM)
wrong = [f"{it}'s brief is {it.brief(g)}" for it in (a, b) if it.brief(g) != ["mill"]]
verdict(wrong + unless(marks() == [True] and not r.brief(g), "the replaced brief holds again"))
