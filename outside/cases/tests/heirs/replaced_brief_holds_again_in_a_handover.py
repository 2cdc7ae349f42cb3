"""I332. A brief is handed to Relief for good. Expiry is turned on, and the brief is replaced. Once the new one has
expired, the old one must still be marked as outdated in the handover, and be neither forwarded nor handed on.
Control: expiry stays off."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand, quotes
from harness.node import Node

POS = {"lat_e7": 297600000, "lon_e7": -953700000}
HAZARD = [{"marker": {"symbol": "hazard"}}]

a, b, r, s = [Node(it) for it in ["A", "B", "Relief", "Next"]]
g, other = a.found("Ops", b), r.found("Other", b)
G = f"/v1/groups/{g}"
old = a.pin(g, "Staging is at the school")
a.send(g, "hello")
a.add(g, r)
h = hand(g, a, [r])
need(lambda: r.brief(g))
if not CONTROL:
    a.call("PUT", G + "/keep", {"keep_s": 60})
new = a.pin(g, "The school is flooded: staging is at the mill")


def is_outdated():
    return next(q["is_outdated"] for q in r.get(f"{G}/messages/{h}/quotes")["quotes"] if q["message"]["id"] == old)


need(lambda: is_outdated() and r.has(new))
until(lambda: not r.has(new), 150, 1)
time.sleep(3)
forward = r.ask("POST", f"{G}/messages/{old}/forward", {"to": other})
r.add(g, s)
handed = quotes(g, s, hand(g, r, [s]))
say("outdated:", is_outdated(), "forward:", forward, "handed on:", handed, "brief:", r.brief(g))
verdict(
    unless(
        is_outdated() and forward[0] == 409 and "Staging is at the school" not in handed,
        "the replaced brief holds again",
    )
)
