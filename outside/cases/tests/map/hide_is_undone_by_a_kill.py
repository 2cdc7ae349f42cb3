"""C16. A member who is in reach at a `map hide` is killed a second later, and restarts at once. Its map must not have
the position. Control: it is stopped cleanly."""

import signal
import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
g = base.found("River", boat, cara)


def shows(node):
    return node.get(f"/v1/groups/{g}/map")["members"]


base.do("map", "share", g)
base.do("map", "here", "29.76,-95.37")
need(lambda: shows(boat) and shows(cara))
time.sleep(5)
base.do("map", "hide", g)
need(lambda: not shows(cara))
time.sleep(0.5)
boat.restart(signal.SIGTERM if CONTROL else signal.SIGKILL)
verdict([f"Boat still shows {shows(boat)}"] * (not until(lambda: not shows(boat), 45, 1)))
