"""U6. Ana's clock is an hour slow when she opens the health page, which says so. She sets it, and restarts. Three of
her four members are then off. No clock is wrong, and none of theirs ever was. Control: she does not restart."""

import time

from harness.case import CONTROL, say, show, until, verdict
from harness.node import Node


def look():
    until(lambda: not ana.get("/v1/health")["to_ask"], 30, 0.5)
    time.sleep(2)
    seen = {
        it["name"]: (it["concerns"], it["report"] and it["report"]["clock_ahead_s"])
        for it in ana.get("/v1/health")["members"]
    }
    say(seen)
    return [name for name in seen if "wrong_clock" in seen[name][0]]


ana, rest = Node("Ana", shim=True), [Node(it) for it in ("Ben", "Cy", "Dan", "Eve")]
ana.found("River", *rest)
ana.set_clock(-3600)
time.sleep(2)
assert look() == ["Ana"]
for it in rest[1:]:
    it.stop()
ana.set_clock(0)
time.sleep(4)
if not CONTROL:
    ana.restart()
    time.sleep(3)
wrong = look()
show(ana.cli("health"))
verdict([f"{it} has the right time, and is marked 'wrong clock'" for it in wrong])
