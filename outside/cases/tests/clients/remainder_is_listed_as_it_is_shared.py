"""Y5. A message comes between the listing of a remainder and its sharing. It must be shared too, and one that was
withheld must not. Control: it comes before the listing."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand, quotes
from harness.node import Node

air = Air()
base, radio, relief = Node("Base", air), Node("Radio", air), Node("Relief", air)
g = base.found("River", radio)
G = f"/v1/groups/{g}"
base.send(g, "The safe house is at 12")
m = base.send(g, "The bridge is shut")
need(lambda: radio.has(m))
air.split([radio])
late = radio.send(g, "The dam has broken")
base.add(g, relief)
h = hand(g, base, [relief], messages=[m])
if CONTROL:
    air.heal()
    need(lambda: base.has(late))
listed = base.get(f"{G}/messages/{h}/remainder")["handover"]
air.heal()
need(lambda: base.has(late))
base.post(G + "/handovers", {**listed, "messages": None, "remainder_of": h})
[h2] = need(
    lambda: [it["id"] for it in relief.of("shown") if it["id"] != h and "handover" in str(it.get("extensions"))]
)
relief.fetch(g, h2)
say(quotes(g, relief, h2))
verdict(unless(quotes(g, relief, h2) == ["The dam has broken"], "the remainder is not what was shared"))
