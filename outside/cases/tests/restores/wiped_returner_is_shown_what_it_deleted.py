"""I330. Cara leaves and deletes the group, is added again, and loses her disk. What she deleted must not be shown
again. Control: a restart."""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

a, cara, *rest = [Node(it) for it in ["Base", "Cara", "C", "D", "E"]]
g = a.found("Ops", cara, *rest)
G = f"/v1/groups/{g}"
m = a.send(g, "old order", acknowledge="everyone")
need(lambda: a.state(g, m) == "saved" and cara.has(m))
cara.post(G + "/leave")
need(lambda: not a.lists(g, cara))
cara.call("DELETE", G)
need(lambda: cara.of("deleted"))
a.add(g, cara)
time.sleep(40)
say(cara.texts())
cara.kill()
if not CONTROL:
    cara.wipe()
cara.start()
need(lambda: cara.is_in(g))
cara.post(G + "/accept")
time.sleep(20)
verdict(unless("old order" not in cara.texts(), "deleted texts are shown again"))
