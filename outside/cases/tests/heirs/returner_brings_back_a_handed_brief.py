"""I270. A brief is handed to Relief for good. B leaves, expiry is turned on, and the brief is replaced.
Once the new one has expired, B is added again, and is sent word that the old one has ended. When that word has
expired too, Relief's quote must still be outdated. Control: B stays out."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import hand
from harness.node import Node

a, b, c, relief = [Node(it) for it in ["A", "B", "C", "Relief"]]
g = a.found("Ops", b, c)
a.pin(g, "Staging is at the school")
need(lambda: b.brief(g))
a.add(g, relief)
handover = hand(g, a, [relief])
b.post(f"/v1/groups/{g}/leave")
need(lambda: not a.lists(g, b))
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
new = a.pin(g, "The school is flooded")


def is_outdated():
    return relief.get(f"/v1/groups/{g}/messages/{handover}/quotes")["quotes"][0]["is_outdated"]


need(lambda: is_outdated() and relief.has(new))
need(lambda: not relief.has(new) and not a.has(new), 240)
time.sleep(3)
if not CONTROL:
    a.add(g, b)
verdict(unless(not until(lambda: not is_outdated(), 180, 1), "the replaced brief holds again"))
