"""C8. A member acknowledges an order while its sender is off, and is then removed without cause, at the end of a
shift. The sender must get that acknowledgement. Control: the member leaves instead."""

import time

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
g = base.found("River", boat, cara)
order = base.send(g, "Shut the sluice", acknowledge="mentioned", mentions=[cara.id])
need(lambda: cara.has(order) and boat.has(order))
base.stop()
say(cara.do("acknowledge", g, order))
time.sleep(3)
cara.do("group", "leave", g) if CONTROL else boat.do("group", "remove", g, "Cara")
need(lambda: cara.view(g)["standing"] == "out" and len(boat.view(g)["members"]) == 2)
base.start()
need(lambda: len(base.view(g)["members"]) == 2)


def roll():
    return base.post(f"/v1/groups/{g}/messages/{order}/roll-call")


has_come = until(lambda: cara.id in roll()["acknowledged"], 75, 1)
verdict([f"with all three connected for 75 s, the roll call says: {base.do('roll-call', g, order)!r}"] * (not has_come))
