"""C5. A feed has two groups, and its user leaves and deletes one. The feed must go on with the other's map, and drop
the deleted one's. Control: the group is left, and not deleted."""

from harness.atak import Feed
from harness.case import CONTROL, need, until, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
river, drill = base.found("River", boat, cara), base.found("Drill", boat, cara)
crossing = base.do("map", "mark", river, "29.75,-95.36", "Safe crossing")
base.do("map", "mark", drill, "29.70,-95.30", "Drill casualty")
feed = Feed(cara, "River", "Drill")
atak = feed.connect()
need(lambda: atak.names() == ["Drill casualty", "Safe crossing"])
cara.do("group", "leave", drill)
need(lambda: len(base.view(drill)["members"]) == 2)
if not CONTROL:
    cara.call("DELETE", f"/v1/groups/{drill}")
base.do("withdraw", river, crossing, "Washed out")
base.do("map", "mark", river, "29.75,-95.36", "Bridge out", "--symbol", "hazard")
need(lambda: cara.markers(river) == ["Bridge out"])
right = ["(MAY NO LONGER HOLD) Drill casualty"] * CONTROL + ["Bridge out"]
until(lambda: atak.names() == right, 20)
new = feed.connect()
until(new.names, 5)
verdict(
    [
        f"{who} shows {it.names()}, and the node's map has {cara.markers(river)}"
        for who, it in (("a connected ATAK", atak), ("an ATAK that connects now", new))
        if it.names() != right
    ]
)
