"""I6. A, B and C share an order that A has cancelled, a marker of A's, and one of C's that B has taken off. D and E
join, A and B leave and stay on. C loses its disk. What comes back must be as it was. --off: C loses nothing, and is
off from before the cancellation until they have left. Control: B stays."""

import sys
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}

OFF, MARKER = "--off" in sys.argv, [{"marker": {"symbol": "hazard"}}]
a, b, c, d, e = [Node(it) for it in "ABCDE"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
order = a.send(g, "Go to the bridge", acknowledge="everyone")
ford = c.send(g, "Safe ford", position=POS, extensions=MARKER)
need(lambda: c.has(order) and c.state(g, ford) == "saved")
if OFF:
    c.stop()
a.send(g, "Gas leak", position=POS, extensions=MARKER)
cancel = a.post(G + "/messages", a.get(f"{G}/messages/{order}/correction")["withdrawal"])["id"]
off = b.send(g, "gone", extensions=[{"unmark": {"of": ford}}])
need(lambda: a.has(off) and b.has(cancel) and (OFF or a.state(g, cancel) == b.state(g, off) == "saved"))
a.add(g, d, e)
for it in [a] if CONTROL else [a, b]:
    time.sleep(3)
    it.post(G + "/leave")
    need(lambda: not d.lists(g, it))
time.sleep(3)
if not OFF:
    c.kill()
    c.wipe()
c.start()
need(lambda: c.is_in(g))
c.post(G + "/accept")
need(lambda: c.has(cancel) and c.has(off))


def faults():
    marked = {it["id"] for it in c.of("shown") if it["after_removal"]} - c.ids("cleared")
    fates = [it["fate"] for it in c.entries(g) if it["what"].get("shown", {}).get("id") == order]
    return (
        unless(not marked, f"{len(marked)} of {len(c.of('shown'))} messages are marked after_removal")
        + unless(c.markers(g) == ["Gas leak"], f"the map has {c.get(G + '/map')['markers']}")
        + unless(all(it and it["state"] == "withdrawn" for it in fates), f"the order's fate is {fates}")
    )


until(lambda: not faults(), 60, 1)
answer = c.ask("POST", f"{G}/messages/{order}/acknowledge")
verdict(faults() + unless(answer[0] == 409, "the cancelled order can be acknowledged"))
