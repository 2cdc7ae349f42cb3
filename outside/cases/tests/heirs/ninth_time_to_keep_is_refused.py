"""I272. Nine texts, each with another time to keep, are to be handed to Relief. That must be refused, with nothing
sent, and eight of them must then go. Control: there are eight."""

from harness.case import CONTROL, need, unless, verdict
from harness.handover import hand
from harness.node import Node

a, b, relief = [Node(it) for it in ["A", "B", "Relief"]]
g = a.found("Ops", b)
texts = []
for keep_s in [*range(3600, 3600 * (8 if CONTROL else 9), 3600), None]:
    a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": keep_s})
    texts.append(a.send(g, f"kept for {keep_s}"))
    need(lambda: b.has(texts[-1]))
a.add(g, relief)
faults = []
if not CONTROL:
    plan = a.post(f"/v1/groups/{g}/handovers/plan", {"to": [relief.id], "hours": 1})["handover"]
    status, answer = a.ask("POST", f"/v1/groups/{g}/handovers", plan)
    faults += unless(status == 409 and "too_many_times_to_keep" in str(answer), f"it is answered {status}")
    faults += unless("handover" not in str(a.of("accepted")), "a part has been sent")
hand(g, a, [relief], messages=texts[-8:])
need(lambda: all(relief.ask("GET", f"/v1/app/conversations/{g}/shared/{it}")[0] == 200 for it in texts[-8:]))
verdict(faults)
