"""I326. Base sends a plan. Cara leaves. Base replaces the plan's file. Cara is added again, and Base corrects the
caption. Neither Cara, her forward nor her handover may give the first file as that correction's. Control: Cara stays
in."""

import base64
import time

from harness.case import CONTROL, need, say, verdict
from harness.handover import correct, hand
from harness.node import Node

a, b, cara, j, far = [Node(it) for it in ["Base", "B", "Cara", "Joiner", "Far"]]
g, other = a.found("Ops", b, cara), cara.found("Medical", far)
G = f"/v1/groups/{g}"
old, new = b"route over the bridge", b"route by the ford"
m = a.send_file(g, "plan.txt", old, "Evacuation plan")
need(lambda: a.state(g, m) == "saved")
if not CONTROL:
    cara.post(G + "/leave")
    need(lambda: not a.lists(g, cara))
draft = a.get(f"{G}/messages/{m}/correction")["correction"] | {"text": "Evacuation plan, new route"}
c1 = a.post(G + "/files", {"name": "plan.txt", "bytes": base64.b64encode(new).decode(), "message": draft})["id"]
need(lambda: b.has(c1))
if not CONTROL:
    a.add(g, cara)
time.sleep(10)
c2 = correct(g, a, c1, "Evacuation plan, new route, FINAL")
need(lambda: cara.has(c2) and b.has(c2))
time.sleep(5)
got = {"B": b.fetch(g, c2, 5), "Cara": cara.fetch(g, c2, 5)}
copy = cara.post(f"{G}/messages/{c2}/forward", {"to": other})["id"]
need(lambda: far.has(copy))
got["her forward"] = far.fetch(other, copy, 5)
cara.add(g, j)
hand(g, cara, [j, b])
got["her handover"] = j.fetch(g, c2, 5)
got["B, after her handover"] = b.fetch(g, c2, 5)
say(got)
verdict([f"{who} has the replaced file" for who, data in got.items() if data == old])
