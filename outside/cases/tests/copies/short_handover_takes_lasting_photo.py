"""D7. A photo is kept for good. It is first handed over while the group keeps messages for 60 s, so that expires.
A second handover is for good. The old shift leaves and deletes. The reliefs must keep the photo.
Control: only the second handover."""

import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import quotes
from harness.node import Node

old = [Node(f"day{i}") for i in range(3)]
new = [Node(f"night{i}") for i in range(3)]
a = old[0]
g = a.found("Ops", *old[1:])
G = f"/v1/groups/{g}"
data = os.urandom(100000)
f = a.send_file(g, "bridge.jpg", data, "bridge")
need(lambda: a.state(g, f) == "saved")
a.add(g, *new)


def hand():
    p = a.post(G + "/handovers/plan", {"to": [n.id for n in new], "hours": 1})["handover"]
    say(p)
    h = a.post(G + "/handovers", p)["id"]
    need(lambda: a.state(g, h) == "saved")
    return h


def keep(keep_s):
    a.call("PUT", G + "/keep", {"keep_s": keep_s})
    need(lambda: all(it.view(g).get("keep_s") == keep_s for it in old + new))


if not CONTROL:
    keep(60)
    first = hand()
    need(lambda: all(n.has(first) and n.fetch(g, first) and quotes(g, n, first) == ["bridge"] for n in new))
    keep(None)
h = hand()
for n in new:
    assert n.fetch(g, h)
    n.get(G + f"/messages/{h}/quotes")
    assert n.fetch(g, f) == data
need(lambda: CONTROL or all(n.has(first) for n in new), 0)
say("all reliefs have opened the photo in the lasting handover")
for x in old:
    x.post(G + "/leave")
    need(lambda: x.standing(g) == "out")
    time.sleep(1)
    x.call("DELETE", G)
    time.sleep(4)


def copies():
    return [x for x in old + new if any(p.stat().st_size >= len(data) for p in x.data.glob("files/*"))]


say("copies", copies())
need(lambda: CONTROL or not any(n.has(first) for n in new), 180)
until(lambda: not copies(), 90, 1)
say("copies", copies())
n = new[0]
say([q["message"]["content"]["text"] for q in n.get(G + f"/messages/{h}/quotes")["quotes"]])
verdict(unless(n.fetch(g, f, 20) == data, f"the quoted photo is {n.file_state(g, f)}, on {len(copies())} disks"))
