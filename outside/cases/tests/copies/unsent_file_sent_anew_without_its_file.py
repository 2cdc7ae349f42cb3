"""Q4. X's file waits, and becomes unsent when X is removed. X deletes the group, and is invited again. The deleted
draft must either not be offered, or go out with its file. Control: X does not delete the group."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
a, b, x = [Node(n, air) for n in "ABX"]
g = a.found("Ops", b, x)
G = f"/v1/groups/{g}"
first = a.send(g, "Hello")
need(lambda: a.state(g, first) == "saved")
air.split([x])
x.restart()
data = os.urandom(20000)
f = x.send_file(g, "photo.jpg", data, "The dam")
a.remove(g, x)
need(lambda: not b.lists(g, x))
air.heal()
need(lambda: x.state(g, f) == "unsent")
if not CONTROL:
    x.call("DELETE", G)
time.sleep(10)
a.add(g, x)
offered = [it["content"]["text"] for it in x.get(G + "/unsent")]
say("the group's unsent", len(x.view(g)["unsent"]), "offered", offered)
if f not in x.view(g)["unsent"]:
    verdict([])
sent = x.post(f"{G}/unsent/{f}")["id"]
need(lambda: a.has(sent))
is_got = a.fetch(g, sent, 20) == data
say(x.state(g, sent), x.file_state(g, sent))
verdict(unless(is_got, "the draft was sent anew with a 200, and its file is on no disk"))
