"""I1214. A relief is handed a marker while out of reach, and is removed. She comes into reach, and asks for the
handover's file, which at times comes unasked. She is added again. The marker does not go on her map.

Control: she is not removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, relief = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Relief")]
g = ben.found("River", ana, cy)
base = f"/v1/groups/{g}"


def markers(node):
    return node.get(base + "/map")["markers"]


ana.send(g, "Gas leak", position={"lat_e7": 1, "lon_e7": 1}, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: markers(ben) and markers(cy))
ben.add(g, relief)
air.split([relief])
plan = ben.post(base + "/handovers/plan", {"to": [relief.id], "hours": 1})["handover"]
handover = ben.post(base + "/handovers", {k: v for k, v in plan.items() if v is not None})["id"]
need(lambda: ben.state(g, handover) == "saved")
if not CONTROL:
    ben.remove(g, relief)
time.sleep(1)
air.heal()
need(lambda: (CONTROL or relief.view(g)["standing"] == "out") and relief.has(handover))
need(lambda: relief.post(f"{base}/messages/{handover}/file")["state"] == "whole")
time.sleep(3)
if not CONTROL:
    ben.add(g, relief)
verdict(unless(until(lambda: markers(relief), 45), "she is a member, has the whole handover, and lacks its marker"))
