"""R10. B adds D during a short split. At the heal A's node says that D has a seat, and A writes at once. That must be
sealed for D. Five rounds. In the control A waits until its epoch lists D."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, *guests = [Node(name, air) for name in "ABCDEFGH"]
g = a.found("Ops", b, c)
air.delay_s = 0.03
for d in guests:
    air.split([b, d])
    b.add(g, d)
    for x in (a, c, a):
        x.post(f"/v1/groups/{g}/refresh")
        time.sleep(1)
    air.heal()
    until(lambda: any(x["person"] == d.id for x in a.of("seat")), 30, 0.002)
    began = time.monotonic()

    def listed():
        return any(d.id in x["added"] for x in a.of("epoch"))

    if CONTROL:
        need(listed)
    assert d.id in [x["id"] for x in (a.view(g))["members"]]
    id = a.send(g, "Evacuate", urgent=True, mentions=[d.id], acknowledge="mentioned")
    need(listed)
    window = time.monotonic() - began
    need(lambda: a.state(g, id) == "saved")
    until(lambda: id in d.ids(), 4)
    call = a.get(f"/v1/groups/{g}/messages/{id}/roll-call")
    faults += unless(
        d.id not in call["left_out"],
        f"{d} is shown it: {id in d.ids()}; left_out {str(call['left_out'])}; seat to epoch {window:.2f} s",
    )
verdict(faults)
