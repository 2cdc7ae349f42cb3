"""I333. Cara is removed, and a marker is then taken off. The map that her app reads must not have it as if it held.
Control: she stays."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
river = base.found("River", boat, cara)
crossing = base.do("map", "mark", river, "29.75,-95.36", "Safe crossing")


def certain():
    return [it for it in cara.get(f"/v1/groups/{river}/map")["markers"] if not it.get("is_unconfirmed")]


need(certain)
if not CONTROL:
    base.remove(river, cara)
    need(lambda: cara.standing(river) == "out")
base.send(river, "", extensions=[{"unmark": {"of": crossing}}])
verdict(unless(until(lambda: not certain()), "her map has a safe crossing"))
