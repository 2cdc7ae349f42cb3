"""C4. A member leaves for a shift and is added again. A marker that was withdrawn, moved or taken off meanwhile, and
an order that was called off, must not stand as current on that member's map, GPX and pinned orders. Control: nobody
leaves."""

import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
g = base.found("River", boat, cara)
crossing, fuel, aid = (
    base.do("map", "mark", g, "29.75,-95.36", it) for it in ("Safe crossing", "Fuel (old place)", "Aid post")
)
order = base.send(g, "Cross at the ford", acknowledge="everyone")
need(lambda: cara.has(order) and boat.has(order))
if not CONTROL:
    cara.do("group", "leave", g)
    need(lambda: all(cara.id not in it.view(g)["epoch"]["roster"] for it in (base, boat)))
base.do("withdraw", g, crossing, "Washed out")
base.do("correct", g, fuel, "Fuel (new place)", "--position", "29.80,-95.30")
boat.do("map", "unmark", g, aid)
base.do("withdraw", g, order, "Do not cross")
need(lambda: base.markers(g) == boat.markers(g) == ["Fuel (new place)"])
if not CONTROL:
    base.add(g, cara)
    handover = base.do("hand-over", g, "Cara", "--hours", "8")  # Even the documented way to catch up does not help.
    need(lambda: cara.has(handover))
    cara.do("shared", g, handover)
until(lambda: cara.markers(g) == base.markers(g), 30)
time.sleep(1)
faults = []
if cara.markers(g) != base.markers(g):
    faults.append(f"Cara's map has {cara.markers(g)}; everyone else's has {base.markers(g)}")
if "Safe crossing" in cara.do("map", "show", g, "--format", "gpx"):
    faults.append("her GPX has the withdrawn marker")
if any(it["what"]["shown"]["id"] == order for it in cara.get("/v1/app/conversations")[0]["pinned"]):
    faults.append(
        f"the cancelled order is still pinned for her, and to acknowledge it gives "
        f"{cara.ask('POST', f'/v1/groups/{g}/messages/{order}/acknowledge')}"
    )
verdict(faults)
