"""I28. A sharer leaves one message out of a handover, and then loses its disk. That message comes back after the
handover, and must not be offered or shared as its remainder. Control: the sharer is only restarted."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand
from harness.node import Node

air = Air()
base, radio, boat, relief = [Node(n, air) for n in ("Base", "Radio", "Boat", "Relief")]
g = base.found("River", radio, boat)
G = f"/v1/groups/{g}"
greetings = {it.send(g, "Here") for it in (radio, boat)}
need(lambda: all(greetings <= it.ids() for it in (base, radio, boat)))
air.split([boat])
private = radio.send(g, "The casualty is Ana")
need(lambda: base.has(private))
# Boat will have the handover from the relief, and can get the private message only from Base or Radio.
air.split([radio], [boat])
base.add(g, relief)
h = hand(g, base, [relief], messages=sorted(greetings))
base.stop()
if not CONTROL:
    base.wipe()
air.split([radio], [base])
need(lambda: boat.has(h) and boat.fetch(g, h), 120)
air.split([radio])
base.start()
need(lambda: base.has(h), 120)
say("the private message is back first:", base.has(private))
air.heal()
need(lambda: base.is_in(g) and base.has(private), 120)
offered = need(lambda: (r := base.ask("GET", f"{G}/messages/{h}/remainder"))[0] == 200 and r[1], 120)["handover"]
verdict(unless(offered["messages"] == [], "the remainder has what was left out, or was shared"))
