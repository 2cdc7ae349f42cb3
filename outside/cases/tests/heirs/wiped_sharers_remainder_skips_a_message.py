"""I28. A client lists a handover's remainder, a message comes, and the list is shared. The sharer's disk is then lost.
It gets that message back before the handover, and must still offer it. Control: the sharer is only restarted."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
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
need(lambda: base.has(first))
listed = base.get(f"{G}/messages/{h}/remainder")["handover"]
air.heal()
need(lambda: base.has(second))
air.split([boat])
h2 = base.post(G + "/handovers", listed)["id"]
shared = need(lambda: relief.has(h2) and relief.fetch(g, h2) and quotes(g, relief, h2))
assert "The dam has broken" not in shared
need(lambda: base.state(g, h2) == "saved")
base.stop()
if not CONTROL:
    base.wipe()
air.split([boat, base])
base.start()
need(lambda: base.has(second))
air.heal()
need(lambda: base.is_in(g) and all(base.has(it) for it in (first, second, h, h2)))


def is_offered():
    answers = [base.ask("GET", f"{G}/messages/{it}/remainder") for it in (h, h2)]
    return any(status == 200 and second in it["handover"]["messages"] for status, it in answers)


verdict(unless(until(is_offered, 15), "a message is in no handover, and is not offered"))
