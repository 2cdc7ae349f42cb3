"""I29. With 0.2.0, a client forwards a marker and hands over an hour, each with a retry key. The node is upgraded, and
the client repeats both. Each must get its first answer. Control: the node is restarted with the same program."""

from harness.case import CONTROL, PROGRAM, need, released, say, verdict
from harness.handover import correct
from harness.node import Node

old = released("0.2.0")
a, x, b = [Node(n, program=old) for n in "AXB"]
g, to = a.found("Ops", x), a.found("Air", x)
G = f"/v1/groups/{g}"
marker = a.do("map", "mark", g, "29.7,-95.3", "Landing zone")
correct(g, a, a.send_file(g, "plan.pdf", b"plan", "Plna"), "Plan")
a.add(g, b)
plan = a.post(G + "/handovers/plan", {"to": [b.id], "hours": 1})["handover"]
calls = {
    "forward": (f"{G}/messages/{marker}/forward", {"to": to, "retry_key": "1"}),
    "handover": (G + "/handovers", plan | {"retry_key": "2"}),
}
first = {name: a.post(*it) for name, it in calls.items()}
need(lambda: all(x.has(it["id"]) for it in first.values()))
for node in (a, x, b):
    node.stop()
    node.start(old if CONTROL else PROGRAM)
a.send(g, "Back")
assert x.comes_to_read("Back")
again = {name: a.ask("POST", *it)[1] for name, it in calls.items()}
say(again)
verdict(
    [f"the {name} was sent, and its retry is told to use a new key" for name in calls if again[name] != first[name]]
)
