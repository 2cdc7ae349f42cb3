"""I1000. Sam removes Xan for cause from their group of two while Xan is off, leaves it, and deletes it. Sam's disk is
then lost. His three colleagues, who keep his settings backup, are in reach throughout. Xan is switched on. He must
get nothing that Sam sends from then on. Control: Sam leaves the group, and does not delete it.
"""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

sam, xan, ana, ben, cy = [Node(it) for it in ("Sam", "Xan", "Ana", "Ben", "Cy")]
team = ana.found("Team", sam, ben, cy)
g = sam.found("Pair", xan)
G = f"/v1/groups/{g}"
sam.send(g, "Hello")
need(lambda: xan.texts())
time.sleep(12)
xan.stop()
sam.call("DELETE", G + f"/members/{xan.id}?for_cause=true")
need(lambda: sam.get(G + "/updates")[-1]["state"] == "applied")
time.sleep(15)
sam.post(G + "/leave")
need(lambda: sam.standing(g) == "out")
if not CONTROL:
    sam.call("DELETE", G)
time.sleep(15)
sam.stop(), sam.wipe(), sam.start()
xan.start()
need(lambda: sam.is_in(team) and not sam.view(team)["is_in_doubt"])
time.sleep(25)
view = sam.view(g)
say(
    "the group at Sam's:",
    {it: view.get(it) for it in ("standing", "is_request", "questions", "waiting")},
    sam.members(g),
)
sam.post("/v1/sos", {})
sam.ask("POST", G + "/messages", {"text": "After the removal"})
until(lambda: "After the removal" in xan.texts() and xan.get("/v1/sos"), 15)
verdict(
    unless(not sam.lists(g, xan), "the deleted group is back at Sam's, with Xan in it, and nothing is asked")
    + unless(not xan.get("/v1/sos"), "Xan has got Sam's SOS")
    + unless("After the removal" not in xan.texts(), "Xan reads what Sam has written after the removal")
)
