"""I1044. An order that nobody has answered is followed by 250 that are acknowledged. It must still be listed, for its
sender and for the person whom it awaits. Control: 150 follow. ORDERS sets another number."""

import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

base, boat, medic = [Node(name) for name in ("Base", "Boat", "Medic")]
group = base.found("River", boat, medic)


def order(node):
    return base.send(group, "Go to the school", acknowledge="mentioned", mentions=[node.id])


first = order(medic)
later = [order(boat) for _ in range(150 if CONTROL else int(os.environ.get("ORDERS", "250")))]
need(lambda: {first, *later} <= boat.ids("shown") & medic.ids("shown"))
for each in later:
    boat.post(f"/v1/groups/{group}/messages/{each}/acknowledge")


def listed(node):
    return [it["id"] for it in node.post("/v1/orders")]


until(lambda: set(listed(base)) <= {first}, 120, 1)
began = time.monotonic()
lists = listed(base), listed(medic)
say(f"both lists took {time.monotonic() - began:.2f} s")
verdict(unless(lists == ([first], [first]), f"they list {[len(it) for it in lists]} orders, and not the first alone"))
