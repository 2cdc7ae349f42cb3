"""I581. The 65th handover of one photo is never saved. Three members keep everything for good, and one hands the
same hours to a relief 66 times. Control: the hours hold a text and no photo."""

import os

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

ana, ben, cy = (Node(name) for name in ("Ana", "Ben", "Cy"))
g = ana.found("Ops", ben, cy)
G = f"/v1/groups/{g}"
first = ana.send(g, "Bridge") if CONTROL else ana.send_file(g, "bridge.jpg", os.urandom(3000), "Bridge")
need(lambda: ana.state(g, first) == "saved")
relief = Node("Relief")
ana.add(g, relief)
for count in range(1, 67):
    plan = ana.post(G + "/handovers/plan", {"to": [relief.id], "hours": 1})["handover"]
    handover = ana.post(G + "/handovers", plan)["id"]
    if not (is_saved := until(lambda it=handover: ana.state(g, it) == "saved", 90)):
        say("handover", count, "is", ana.state(g, handover))
        break
say("the photo is", [it.file_state(g, first) for it in (ana, ben, cy, relief)])
verdict(unless(is_saved, "a handover is unsaved after 90 s, with all four members in reach"))
