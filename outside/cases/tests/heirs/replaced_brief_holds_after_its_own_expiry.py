"""I405. Messages expire. A brief is handed to Relief and to B, who had it, and is then replaced. Once B's own copy
has expired, the quote must still be marked as outdated. Control: the same is asked of Relief."""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand
from harness.node import Node

a, b, c, r = nodes = [Node(it, shim=True) for it in ["A", "B", "C", "Relief"]]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
a.call("PUT", G + "/keep", {"keep_s": 1200})
need(lambda: b.view(g).get("keep_s"))
time.sleep(1)


def let_pass(seconds):
    for _ in range(seconds // 300):
        for it in nodes:
            it.run_on(300)
            it.get("/v1/me")
        time.sleep(3)


p = a.pin(g, "old brief")
need(lambda: a.state(g, p) == "saved")
let_pass(900)
a.add(g, r)
time.sleep(3)
h = hand(g, a, [r, b])
c.pin(g, "new brief")
reader = r if CONTROL else b


def marks():
    return [it["is_outdated"] for it in reader.get(f"{G}/messages/{h}/quotes")["quotes"]]


need(lambda: marks() == [True])
let_pass(900)
say(marks(), reader.brief(g))
verdict(unless(marks() == [True], "the replaced brief holds again in the handover"))
