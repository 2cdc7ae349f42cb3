"""C19. `map atak --renew` must shut out every earlier package, also from a feed of the same node that still runs.
Control: that feed is stopped first."""

from harness.atak import Feed
from harness.case import CONTROL, need, until, verdict
from harness.node import Node

base, boat = Node("Base"), Node("Boat")
river, medical = base.found("River", boat), base.found("Medical", boat)
base.do("map", "mark", river, "29.75,-95.36", "Ford")
old = Feed(base, "Medical")
if CONTROL:
    old.stop()
renewed = Feed(base, "River", "--renew")
base.do("map", "mark", medical, "29.75,-95.36", "Casualty, marked after the renewal")
need(renewed.connect().names)
faults = []
for it in [renewed] + [old] * (not CONTROL):
    try:
        if names := until(it.connect(old.keys).names, 5):
            faults.append(f"the old package connects anew, and reads {names}")
    except OSError:
        pass
verdict(faults)
