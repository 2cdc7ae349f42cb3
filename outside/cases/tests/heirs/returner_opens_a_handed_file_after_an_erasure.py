"""I320. Cara gets a saved 20 KB photo, leaves, and deletes the group, which is erased. She is added again and is
handed the hours. She must be able to open the photo. Control: she does not delete the group."""

import random
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand, quotes
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}
HAZARD = [{"marker": {"symbol": "hazard"}}]

a, cara, *rest = [Node(it) for it in ["Base", "Cara", "C", "D", "E"]]
g = a.found("Ops", cara, *rest)
G = f"/v1/groups/{g}"
photo = random.randbytes(20_000)
m = a.send_file(g, "bridge.jpg", photo, "The bridge")
need(lambda: a.state(g, m) == "saved" and all(it.file_state(g, m) == "whole" for it in (cara, *rest)))
cara.post(G + "/leave")
need(lambda: not a.lists(g, cara))
if not CONTROL:
    cara.call("DELETE", G)
    need(lambda: cara.of("deleted"))
a.add(g, cara)
time.sleep(5)
h = hand(g, a, [cara])
say("quotes:", quotes(g, cara, h))
got = cara.fetch(g, m, 30)
say(cara.ask("POST", f"{G}/messages/{m}/file"))
other = cara.found("Other", a)
say("forward:", cara.ask("POST", f"{G}/messages/{m}/forward", {"to": other}))
verdict(unless(got == photo, "Cara can't get the photo that was handed to her"))
