"""I401. B's photos are saved. A hands them to Relief, who has the handover and then removes the old shift, A last.
Relief, X and Y stay, with room, and Relief has every photo. The handover must become saved. Control: A leaves instead
of being removed."""

import random
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node, agree

air = Air(0.03)
a, b, c, r, x, y = [Node(it, air) for it in ["A", "B", "C", "Relief", "X", "Y"]]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
photos = [b.send_file(g, "f.jpg", random.randbytes(30_000), "photo") for _ in range(24)]
need(lambda: all(b.state(g, it) == "saved" and a.file_state(g, it) == "whole" for it in photos))
a.add(g, r, x, y)
for it in b, c:
    r.remove(g, it)
need(lambda: len(a.members(g)) == 4 and agree(g, [a, r, x, y]))
h = a.post(G + "/handovers", {"to": [r.id], "since_unix_s": int(time.time()) - 3600})["id"]
need(lambda: r.has(h))
a.post(G + "/leave") if CONTROL else r.remove(g, a)
is_saved = until(lambda: a.state(g, h) == "saved", 90)
if not is_saved:
    a.restart()
    is_saved = until(lambda: a.state(g, h) == "saved", 45)
say(a.state(g, h), "held by:", [it for it in (r, x, y) if it.has(h) and it.file_state(g, h) == "whole"])
say("bytes of files:", {it: it.get("/v1/files")["taken_bytes"] for it in (a, r, x, y)})
verdict(unless(is_saved, "the handover never becomes saved"))
