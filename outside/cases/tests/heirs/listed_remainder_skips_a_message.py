"""I28. A client lists a handover's remainder, and shares that list as `messages`. A message comes in between. It must
be shared, or still be offered. Control: it comes before the listing."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand, quotes
from harness.node import Node

air = Air()
base, radio, boat, relief = [Node(n, air) for n in ("Base", "Radio", "Boat", "Relief")]
g = base.found("River", radio, boat)
G = f"/v1/groups/{g}"
greetings = {it.send(g, "Here") for it in (radio, boat)}
need(lambda: greetings <= base.ids())
air.split([radio], [boat])
first, second = radio.send(g, "The road is open"), boat.send(g, "The dam has broken")
base.add(g, relief)
h = hand(g, base, [relief])
radio.side = base.side
if CONTROL:
    air.heal()
need(lambda: base.has(first) and base.has(second) == CONTROL)
listed = base.get(f"{G}/messages/{h}/remainder")["handover"]
air.heal()
need(lambda: base.has(second))
h2 = base.post(G + "/handovers", listed)["id"]
shared = need(lambda: relief.has(h2) and relief.fetch(g, h2) and quotes(g, relief, h2))
offered = [it for each in (h, h2) for it in base.get(f"{G}/messages/{each}/remainder")["handover"]["messages"]]
say("shared", shared, "offered", offered)
is_kept = "The dam has broken" in shared + relief.texts() or second in offered
verdict(unless(is_kept, "a message is in no handover, and is not offered"))
