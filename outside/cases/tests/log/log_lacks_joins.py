"""C12. While one station is cut off, a visitor is added, writes and leaves. That station's ICS 309 must have the
join, as the others' have. Control: it is not cut off."""

import time

from harness.air import Air
from harness.case import CONTROL, need, verdict
from harness.node import Node

air = Air()
base, boat, cara, visitor = Node("Base", air), Node("Boat", air), Node("Cara", air), Node("Visitor", air)
g = base.found("River", boat, cara)
cara.side = 0 if CONTROL else 1
base.add(g, visitor)
words = visitor.send(g, "On site")
need(lambda: base.has(words) and boat.has(words))
time.sleep(1)
visitor.do("group", "leave", g)


def notices(node):
    return [it["text"] for it in node.get("/v1/log")["lines"] if "Visitor" in it["text"]]


need(lambda: len(notices(boat)) == 2)
cara.side = 0
need(lambda: cara.has(words) and "Visitor left" in notices(cara), 60)
time.sleep(5)
verdict([f"Cara's log has {notices(cara)}, and Boat's has {notices(boat)}"] * (notices(cara) != notices(boat)))
