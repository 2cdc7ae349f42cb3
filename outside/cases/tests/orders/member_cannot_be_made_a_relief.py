"""I1205. Ana hands her shift over to Ben, who has read her order as a member. He must then oversee it, and no later
one. Control: Ben joins after the order."""

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.node import Node

ana, ben, cy = [Node(it) for it in ("Ana", "Ben", "Cy")]
g = ana.found("River", cy, *([] if CONTROL else [ben]))
order = ana.send(g, "Hold the levee", acknowledge="everyone")
need(lambda: cy.has(order) and (CONTROL or ben.has(order)))
if CONTROL:
    ana.add(g, ben)
if show(ana.cli("hand-over", g, "Ben", "--hours", "8")).returncode != 0:
    verdict(["the handover is refused"])
later = ana.send(g, "Count the boats", acknowledge="everyone")
need(lambda: ben.has(later))


def overseen():
    return [it["id"] for it in ben.get("/v1/orders") if it["answers"]]


if not until(lambda: overseen() == [order], 60):
    verdict([f"Ben oversees {overseen()}"])
told = next(it for it in ana.of("accepted") if any("handover" in part for part in it.get("extensions", [])))
rest = ana.get(f"/v1/groups/{g}/messages/{told['id']}/remainder")["handover"]["messages"]
copies = ben.get(f"/v1/app/conversations/{g}/export").decode().count("Hold the levee")
ben.post(f"/v1/groups/{g}/messages/{order}/call-off", {})
verdict(
    unless(not rest, "Ana is offered to share an order that Ben has read since")
    + unless(copies == 1, f"Ben's export has the order {copies} times")
    + unless(until(lambda: all(it["id"] != order for it in cy.get("/v1/orders")), 60), "the order stands at Cy")
)
