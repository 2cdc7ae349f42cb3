"""I230. The feed's user is removed, and a marker is then withdrawn. ATAK must not go on showing it as if it held.
Control: she stays."""

from harness.atak import Feed
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
river = base.found("River", boat, cara)
crossing = base.do("map", "mark", river, "29.75,-95.36", "Safe crossing")
atak = Feed(cara, "River").connect()
need(lambda: atak.names() == ["Safe crossing"])
if not CONTROL:
    base.remove(river, cara)
    need(lambda: cara.standing(river) == "out")
base.do("withdraw", river, crossing, "Washed out")
verdict(unless(until(lambda: "Safe crossing" not in atak.names()), "ATAK is told of a safe crossing"))
