"""I1212. Di is cut off for a moment, while Ana replaces the brief. That is saved. Di then adds the new shift, which
removes the old one. The link is back a second later, and the old shift stays on and in reach. The new shift has the
replaced brief for good, as confirmed.

Control: the group had no earlier brief. The new shift is then given Ana's."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, di, bo, cai = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Di", "Bo", "Cai")]
g = ana.found("River", ben, cy, di)


def pins(node):
    return node.get(f"/v1/groups/{g}/brief")["pins"]


if not CONTROL:
    ana.pin(g, "Cross by the north bridge")
    need(lambda: di.brief(g))
air.split([ana, ben, cy])
new = ana.pin(g, "The north bridge is down")
need(lambda: ana.state(g, new) == "saved")
time.sleep(2)
di.add(g, bo, cai)
need(lambda: CONTROL or bo.brief(g) and cai.brief(g))
for old in (ana, ben, cy, di):
    bo.remove(g, old)
time.sleep(1)
air.heal()
need(lambda: all(it.view(g)["standing"] == "out" for it in (ana, ben, cy, di)))
until(lambda: "The north bridge is down" in bo.brief(g), 75)
say(
    "Bo's brief:",
    [(it["text"], "unconfirmed" if it.get("is_unconfirmed") else "confirmed") for it in pins(bo)],
    "Ben's:",
    ben.brief(g),
)
verdict(
    unless(
        "The north bridge is down" in bo.brief(g) or all(it.get("is_unconfirmed") for it in pins(bo)) and pins(bo),
        "the new shift has a brief that was replaced before it joined",
    )
)
