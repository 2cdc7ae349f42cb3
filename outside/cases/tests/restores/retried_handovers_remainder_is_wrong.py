"""A group keeps messages for a day. A lists a handover, leaves one message out, gets another, and shares the list. Its
backup is put back, and its client repeats the request while the first try is still in its backlog. The remainder must
have the message that came after the listing, and not the other. Control: messages are kept for good."""

from harness.air import Air
from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

air = Air()
a, b, c, d = (Node(it, air) for it in "ABCD")
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"


def chat(count: int) -> None:
    last = [a.send(g, "Filler " * 100) for _ in range(count)][-1]
    need(lambda: a.state(g, last) == "saved")


if not CONTROL:
    a.do("group", "keep", g, "24h")
    need(lambda: b.view(g)["keep_s"])
shared, left_out = b.send(g, "The bridge is out"), b.send(g, "Not for the relief")
need(lambda: a.has(left_out) and c.has(left_out) and agree(g, [a, b, c]))
air.split([c])
later = c.send(g, "The dam has broken")
need(lambda: c.state(g, later) == "sent")
a.add(g, d)
plan = a.post(G + "/handovers/plan", {"to": [d.id], "hours": 1})["handover"]
plan |= {"messages": [shared], "retry_key": "k1"}
air.heal()
need(lambda: a.has(later))
a.stop()
a.back_up()
a.start()
chat(1200)
h = a.post(G + "/handovers", plan)["id"]
chat(100)
a.stop()
a.restore()
air.delay_s = 0.25
a.start()
need(lambda: a.view(g)["waiting"] is None)
air.split([a])
assert not a.has(h)
assert a.post(G + "/handovers", plan)["id"] == h
air.delay_s = 0
air.heal()
need(lambda: a.state(g, h) in ("sent", "saved"), 120)
status, answer = a.ask("GET", f"{G}/messages/{h}/remainder")
offered = answer["handover"]["messages"] if status == 200 else []
faults = unless(later in offered, f"a message is in no handover, and is not offered: {status}")
verdict(faults + unless(left_out not in offered, "what was left out on purpose is offered"))
