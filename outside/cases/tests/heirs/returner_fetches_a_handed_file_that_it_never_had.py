"""I320. A saved 300 KB plan is sent while Cara is in. She never taps it. She leaves, deletes the group, is added
again and is handed the hours. She must be able to fetch the plan. Control: she had fetched it before."""

import random
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand, quotes
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}
HAZARD = [{"marker": {"symbol": "hazard"}}]

nodes = [Node(f"M{it}") for it in range(6)]
a = nodes[0]
g = a.found("Ops", *nodes[1:])
G = f"/v1/groups/{g}"
plan = random.randbytes(300_000)
m = a.send_file(g, "plan.pdf", plan, "Today's plan")
need(lambda: a.state(g, m) == "saved" and all(it.has(m) for it in nodes))
time.sleep(2)
cara = next(it for it in nodes if it.file_state(g, m) == "absent")
if CONTROL:
    assert cara.fetch(g, m) == plan
# A member is off, or fewer than three have some message: either keeps the hidden copy from being erased at once.
rest = [it for it in nodes if it not in (a, cara)]
for it in rest[1:]:
    it.stop()
cara.post(G + "/leave")
need(lambda: not a.lists(g, cara))
cara.call("DELETE", G)
time.sleep(10)
say("erased:", bool(cara.of("deleted")))
for it in rest[1:]:
    it.start()
a.add(g, cara)
h = hand(g, a, [cara])
say("quotes:", quotes(g, cara, h), "erased:", bool(cara.of("deleted")))
got = cara.fetch(g, m, 30)
say(cara.ask("POST", f"{G}/messages/{m}/file"))
say(cara.cli("fetch", "Ops", m).stderr)
verdict(unless(got == plan, "Cara can't get the file that was handed to her"))
