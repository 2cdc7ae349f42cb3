"""D6. A roll call of an order with a large file, and of its correction."""

import os
import time

from harness.case import need, say, unless, verdict
from harness.node import Node

ns = [Node(f"U{i}") for i in range(8)]
a = ns[0]
g = a.found("Ops", *ns[1:])
G = f"/v1/groups/{g}"
f = a.send_file(g, "p", os.urandom(600000), "x")
need(lambda: a.state(g, f) == "saved")
m = a.do("correct", g, f, "y")
time.sleep(3)


def rc(i):
    for _ in range(6):
        r = a.post(G + f"/messages/{i}/roll-call")
        time.sleep(1)
    return {k: len(v) for k, v in r.items() if isinstance(v, list) and v}


r1, r2 = rc(f), rc(m)
whole = sum(x.file_state(g, f) == "whole" for x in ns[1:])
say(r1, r2, "whole at", whole)
verdict(
    unless(r1["reached"] <= whole, "original: reached lack the file")
    + unless(r2["reached"] <= whole, "correction: reached lack the file")
)
