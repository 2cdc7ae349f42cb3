"""Q5. In a split both sides remove G, and one adds it again. After the heal G is out, and deletes the group. A invites
it by card. G must have a seat, and read the next message. Control: G does not delete."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
a, b, c, d, guest = [Node(n, air) for n in "ABCDG"]
g = a.found("Ops", b, c, d, guest)
G = f"/v1/groups/{g}"
first = guest.send(g, "Hello")
need(lambda: guest.state(g, first) == "saved")
air.split([c, d])
c.remove(g, guest)
a.remove(g, guest)
need(lambda: guest.standing(g) == "out" and not d.lists(g, guest))
a.add(g, guest)
air.heal()
need(lambda: guest.standing(g) == "out" and guest.id in a.view(g)["waiting_singly"])
if not CONTROL:
    guest.call("DELETE", G)
time.sleep(8)
say(a.post(G + "/members", {"cards": [guest.card()]}))
time.sleep(10)
m = a.send(g, "Welcome back")
is_read = until(lambda: m in guest.ids(), 15)
verdict(unless(is_read and a.lists(g, guest), "G's node has left by itself, and its user was shown nothing"))
