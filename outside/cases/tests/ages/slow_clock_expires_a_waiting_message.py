"""R3. A, whose folder is a copy, writes a message that waits. Only later does B turn expiry on. A restarts with its
clock ten minutes behind, as a Pi with no battery does. The message is then saved, and must be kept for good. The
control restarts with the right clock. About 150 s."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c = [Node(name, air, shim=name == "A") for name in "ABC"]
g = a.found("Ops", b, c)
a.stop()
a.back_up()
a.restore()
air.split([a])
a.start()
id = a.send(g, "List of the missing")
time.sleep(5)
b.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
time.sleep(2)
a.kill()
air.heal()
a.set_clock(0 if CONTROL else -600)
a.start()
need(lambda: a.state(g, id) == "saved", 60)
say("saved")
until(lambda: all(x.of("expired") for x in (a, b, c)), 150)
for x in (a, b, c):
    faults += unless(
        "List of the missing" in str(x.get("/v1/events?after=0&limit=500")),
        f"{x} still has it; expired: {str(x.of('expired'))}",
    )
verdict(faults)
