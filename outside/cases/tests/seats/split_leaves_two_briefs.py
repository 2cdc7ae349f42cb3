"""S6. In a split, a member pins a new brief and cancels an order. Both are saved. Later the other side removes him,
without cause. After the heal all members must have one brief, and agree on whether the order stands. Control: nobody
is removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, until, verdict
from harness.node import Node, agree

air = Air()
north, south, lead = (
    [Node(f"north{i}", air) for i in range(2)],
    [Node(f"south{i}", air) for i in range(2)],
    Node("lead", air),
)
group = north[0].found("Ops", north[1], *south, lead)
G, rest = f"/v1/groups/{group}", north + south
lead.pin(group, "Staging is at the school")
order = lead.send(group, "Cross the bridge", acknowledge="everyone")
need(lambda: all("Cross the bridge" in n.texts() for n in rest))
air.split(north)
sent = [
    lead.pin(group, "The school is flooded: staging is at the church"),
    lead.post(G + "/messages", lead.get(G + f"/messages/{order}/correction")["withdrawal"] | {"text": "Do not cross"})[
        "id"
    ],
]
need(lambda: all(lead.state(group, it) == "saved" for it in sent))
if not CONTROL:
    north[0].remove(group, lead)
time.sleep(2)
air.heal()
need(lambda: agree(group, rest) and all("Do not cross" in n.texts() for n in rest))


def acknowledge(n):
    return n.ask("POST", G + f"/messages/{order}/acknowledge")


until(lambda: len({str(n.brief(group)) for n in rest}) == 1, 60, 1)
views = {
    n: (n.brief(group), "order stands" if acknowledge(n)[0] == 200 else "order " + acknowledge(n)[1]["error"])
    for n in rest
}
if len(set(map(str, views.values()))) > 1:
    verdict([f"60 s after the heal, in one epoch: {views}"])
verdict([])
