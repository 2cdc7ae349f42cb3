"""F8. A forward of an "unable" or of a withdrawal keeps its words and loses the "unable" or "withdrawn", so it can
say the opposite. In the control the same is said in ordinary messages."""

import json

from harness.case import CONTROL, need, verdict
from harness.node import Node

base, boat, faults = Node("Base"), Node("Boat 1"), []
river, medical = base.found("River", boat), base.found("Medical")
order, plan = base.send(river, "Take the patient", acknowledge="everyone"), base.send(river, "Evacuate sector 3")
need(lambda: "Evacuate sector 3" in boat.texts())


def made(done):
    return json.loads(done.stdout)["id"]


if CONTROL:
    ids = [
        boat.send(river, "Unable: transport to the clinic tonight"),
        base.send(river, "Withdrawn: evacuation of sector 3"),
    ]
else:
    ids = [
        made(boat.cli("--json", "unable", river, order, "Transport to the clinic tonight")),
        made(base.cli("--json", "withdraw", river, plan, "Evacuation of sector 3")),
    ]
need(lambda: any("clinic" in it for it in base.texts()))
for id, word in zip(ids, ["unable", "withdraw"], strict=False):
    if base.cli("forward", river, id, medical).returncode == 0:
        line = base.cli("read", medical, "--last", "1").stdout.strip()
        if word not in line.lower():
            faults.append(f"Medical reads: {line[53:]}")
verdict(faults)
