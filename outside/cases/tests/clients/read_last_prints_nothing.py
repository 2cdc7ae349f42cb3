"""C21. `read --last 1` must print the last message, also after the nodes have passed the brief to a joiner. Control:
nobody joins."""

import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

base, boat, dan = Node("Base"), Node("Boat"), Node("Dan")
g = base.found("River", boat)
base.do("brief", g, "Staging is at the school")
last = base.send(g, "The bridge is out")
need(lambda: boat.has(last))
if not CONTROL:
    base.add(g, dan)
    need(lambda: dan.brief(g))
    time.sleep(1)
printed = boat.do("read", g, "--last", "1")
verdict([f"it printed {printed!r}"] * ("The bridge is out" not in printed))
