"""I24. An order for one person is handed over. `shared` must say whom it was for, as `read`, the app and the export
do. Control: the export is read."""

from harness.case import CONTROL, say, unless, verdict
from harness.handover import hand
from harness.node import Node

a, boat, relief = [Node(n) for n in ("Base", "Boat 1", "Relief")]
g = a.found("Ops", boat)
a.do("send", g, "Abandon your post", "--mention", "Boat 1", "--acknowledge", "mentioned")
a.add(g, relief)
h = hand(g, a, [relief])
said = relief.get(f"/v1/app/conversations/{g}/export").decode() if CONTROL else relief.do("shared", g, h)
say(said)
verdict(unless("Boat 1" in said, "an order for Boat 1 reads as one for everyone"))
