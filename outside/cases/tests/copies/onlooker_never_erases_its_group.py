"""I400. A hands photos over to one relief, after their other readers have left. A bystander, whom nothing was handed,
leaves and deletes the group, in which four members stay. It must be erased. Control: the handover quotes only
texts."""

import random
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node, agree

a, b, c, r, *bystanders = [Node(it) for it in ["A", "B", "C", "Relief", "X", "Y", "Z"]]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
sent = [a.send(g, "text") if CONTROL else a.send_file(g, "f.jpg", random.randbytes(20_000), "photo") for _ in range(12)]
need(lambda: all(a.state(g, it) == "saved" for it in sent))
a.add(g, r, *bystanders)
for it in b, c:
    it.post(G + "/leave")
    need(lambda: not a.lists(g, it))
need(lambda: agree(g, [a, r, *bystanders]))
h = hand(g, a, [r])
need(lambda: a.state(g, h) == "saved")
time.sleep(3)


def taken(it):
    return it.get("/v1/files")["taken_bytes"]


x = max(bystanders, key=taken)
x.post(G + "/leave")
need(lambda: not r.lists(g, x))
x.call("DELETE", G)
is_erased = until(lambda: bool(x.of("deleted")), 120, 1)
if not is_erased:
    x.restart()
    is_erased = until(lambda: bool(x.of("deleted")), 60, 1)
say("members:", a.members(g), "erased at", x, is_erased, "bytes of files:", taken(x))
verdict(unless(is_erased, "the bystander's deleted group is never erased"))
