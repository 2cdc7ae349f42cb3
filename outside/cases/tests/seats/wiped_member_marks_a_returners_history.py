"""I77. Lead marks a hazard and cancels an order, and that is saved. A relief joins, and removes Lead
without cause. A and B leave, and stay on. Away loses its disk, and Lead is added again. Both must have the hazard,
and the order as cancelled. Control: B stays."""

import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

a, b, lead, away, relief = [Node(it) for it in ("A", "B", "Lead", "Away", "Relief")]
g = a.found("Ops", b, lead, away)
G = f"/v1/groups/{g}"
order = lead.send(g, "Cross the bridge", acknowledge="everyone")
need(lambda: away.has(order))
lead.do("map", "mark", g, "29.75,-95.36", "Live wire")
last = lead.post(G + "/messages", lead.get(f"{G}/messages/{order}/correction")["withdrawal"])["id"]
need(lambda: lead.state(g, last) == "saved")
a.add(g, relief)
relief.remove(g, lead)
need(lambda: not a.lists(g, lead) and not b.lists(g, lead))
for it in [a] if CONTROL else [a, b]:
    it.post(G + "/leave")
    need(lambda: not relief.lists(g, it))
away.kill()
away.wipe()
away.start()
need(lambda: away.is_in(g))
away.post(G + "/accept")
need(lambda: away.has(last))
time.sleep(10)
relief.add(g, lead)
time.sleep(40)


def fate(node):
    entries = [it for it in node.entries(g) if "Cross the bridge" in str(it["what"])]
    return entries[0]["fate"]["state"]


views = {it: (it.markers(g), fate(it)) for it in (away, lead)}
verdict([f"{it} has {view}" for it, view in views.items() if view != (["Live wire"], "withdrawn")])
