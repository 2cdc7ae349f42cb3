"""I9. C leaves and deletes a group, which stays hidden on its disk. C is invited again, and A sends a small file
at once. It must come to C unasked. Control: C does not delete the group."""

import os
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

a, b, c, d = [Node(it) for it in "ABCD"]
a.found("Colleagues", c)
groups, files = [a.found(f"Ops {n}", b, c) for n in range(3)], {}
for g in groups:
    m = a.send(g, "hello")
    need(lambda: a.state(g, m) == "saved")
    a.add(g, d)
    c.post(f"/v1/groups/{g}/leave")
    need(lambda: not a.lists(g, c))
    if not CONTROL:
        c.call("DELETE", f"/v1/groups/{g}")
for g in groups:
    time.sleep(3.7)
    a.add(g, c)
    files |= {a.send_file(g, "photo.jpg", os.urandom(20000)): g for _ in range(8)}
need(lambda: all(c.has(f) and a.state(g, f) == "saved" for f, g in files.items()))


def absent():
    return [state for f, g in files.items() if (state := c.file_state(g, f)) != "whole"]


verdict(unless(until(lambda: not absent(), 60, 1), f"of {len(files)} small files, these are {absent()}"))
