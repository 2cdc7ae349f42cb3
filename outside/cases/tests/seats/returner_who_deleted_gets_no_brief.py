"""R16. D leaves a group that has a brief, deletes it, and is invited again. Like any joiner, D must end with the
current brief. The control does not delete."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = a.found("Ops", b, c, d)
at = f"/v1/groups/{g}"
pin = a.send(g, "Gas leak in sector 4", extensions=[{"pin": {"replaces": []}}])
need(lambda: a.state(g, pin) == "saved" and pin in d.ids())
d.post(at + "/leave")
need(lambda: d.standing(g) == "out")
time.sleep(2)
if not CONTROL:
    d.call("DELETE", at)
    need(lambda: d.of("deleted"), 40)
a.add(g, d)


def brief(x):
    return [it["text"] for it in (x.get(at + "/brief"))["pins"]]


faults += unless(until(lambda: brief(d), 45, 1), f"A's brief: {brief(a)}, D's: {brief(d)}")
verdict(faults)
