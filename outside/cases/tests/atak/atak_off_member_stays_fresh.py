"""F2. A member whose device has been off for over ten minutes is still given to ATAK as good for ten more. ATAK greys
a unit at (time of receipt) + 1.5 x (stale - start): MarkerImporter.java, CotMarkerRefresher.java. It never compares
`stale` with its clock. Takes 11 minutes, since the limit is not a setting. In the control the member stays on, and
gives its position."""

import time

from harness.atak import Feed, callsign, seconds
from harness.case import CONTROL, need, verdict
from harness.node import Node

base, boat = Node("Base"), Node("Boat 1")
group = base.found("River", boat)
boat.cli("map", "share", "River"), boat.cli("map", "here", "29.76,-95.37")


def members():
    return base.get(f"/v1/groups/{group}/map")["members"]


need(members)
if not CONTROL:
    boat.stop()
time.sleep(30)
reader, faults, end = Feed(base, "River").connect(), [], time.monotonic() + 620
while time.monotonic() < end:
    if CONTROL:
        boat.cli("map", "here", "29.76,-95.37")
    for event in reader.read(5):
        if callsign(event) == "Boat 1":
            age, good_for = members()[0]["age_s"], seconds(event, "stale") - seconds(event, "start")
            print(f"position is {age} s old; sent with stale - start = {good_for:.0f} s", flush=True)
            if age > 610 and good_for > 60:
                faults.append(
                    f"a position {age} s old was sent again, and ATAK shows it as live for {1.5 * good_for:.0f} s more"
                )
verdict(faults)
