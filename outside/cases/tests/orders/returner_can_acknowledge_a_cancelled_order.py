"""I300. Ana, cut off and removed, cancels her order, which comes marked. While Dee is out, Ana is back and cancels it
again. Dee returns, and must have it as withdrawn. Control: Ana writes nothing while she is cut off."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, dee = nodes = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee")]
g = ben.found("Ops", ana, cy, dee)
order = ana.send(g, "Cross the bridge", acknowledge="everyone")
path = f"/v1/groups/{g}/messages/{order}"
need(lambda: all(it.has(order) for it in nodes) and ana.state(g, order) == "saved")


def cancel():
    return ana.send(g, **ana.get(f"{path}/correction")["withdrawal"] | {"text": "Cancelled"})


def fate(node):
    [entry] = [it for it in node.entries(g) if it["what"].get("shown", {}).get("id") == order]
    return (entry["fate"] or {}).get("state")


air.split([ana])
ben.remove(g, ana)
need(lambda: not any(ana.id in it.view(g)["epoch"]["roster"] for it in (ben, cy, dee)))
marked = [] if CONTROL else [cancel()]
air.heal()
need(lambda: ana.standing(g) == "out" and all(dee.has(it) for it in marked))
ben.add(g, ana)
dee.post(f"/v1/groups/{g}/leave")
need(lambda: not any(dee.id in it.view(g)["epoch"]["roster"] for it in (ana, ben, cy)))
second = cancel()
need(lambda: ana.state(g, second) == "saved" and fate(cy) == "withdrawn")
ben.add(g, dee)
until(lambda: fate(dee) == "withdrawn", 300)
state, (status, _) = fate(dee), dee.ask("POST", f"{path}/acknowledge")
say(state, status)
verdict(
    unless(state == "withdrawn", f"the cancelled order is {state}")
    + unless(status != 200, "the cancelled order can be acknowledged")
)
