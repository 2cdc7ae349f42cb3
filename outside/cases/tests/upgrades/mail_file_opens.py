"""A stick that a release wrote is loaded after the upgrade. It must bring its message, file and acknowledgement.
Control: this program writes it."""

import os

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, unless, until, verdict
from harness.node import Node


def faults_after(release):
    air, photo = Air(), os.urandom(20_000)
    old = PROGRAM if CONTROL else released(release)
    base, boat = (Node(f"{name} {release}", air, program=old) for name in ("Base", "Boat"))
    g = base.found("River", boat)
    order = boat.send(g, "Report", acknowledge="everyone")
    need(lambda: base.has(order))
    air.split([boat])
    base.do("acknowledge", g, order)
    file = base.send_file(g, "breach.jpg", photo, "The breach")
    need(lambda: base.state(g, file) == "sent")
    need(lambda: sum(it["in_reach"] for it in base.view(g)["members"]) == 1)
    base.do("mail", "write", f"stick-{release}")
    boat.stop()
    boat.start(PROGRAM)
    boat.do("mail", "load", f"stick-{release}")
    roll_call = f"/v1/groups/{g}/messages/{order}/roll-call"
    return (
        unless(boat.comes_to_read("The breach"), "the message is not shown")
        + unless(boat.fetch(g, file) == photo, "the file has not come")
        + unless(until(lambda: base.id in boat.get(roll_call)["acknowledged"]), "the acknowledgement has not come")
    )


verdict(faults_after("0.2.0") + faults_after("0.3.0") + faults_after("0.4.0"))
