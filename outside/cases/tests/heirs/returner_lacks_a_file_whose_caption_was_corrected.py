"""I326. Cara has Base's plan, and is out while its caption is corrected. She is added again, and the caption is
corrected once more. That version must give her the file. Control: she stays in."""

from harness.case import CONTROL, need, unless, verdict
from harness.handover import correct
from harness.node import Node

base, ben, cara = (Node(it) for it in ("Base", "Ben", "Cara"))
g = base.found("Ops", ben, cara)
plan = b"route by the ford"
first = base.send_file(g, "plan.txt", plan, "Plan")
need(lambda: base.state(g, first) == "saved" and cara.fetch(g, first) == plan)
if not CONTROL:
    cara.post(f"/v1/groups/{g}/leave")
    need(lambda: cara.id not in base.view(g)["epoch"]["roster"])
second = correct(g, base, first, "Evacuation plan")
need(lambda: ben.has(second))
if not CONTROL:
    base.add(g, cara)
third = correct(g, base, second, "Evacuation plan, final")
need(lambda: cara.has(third) and ben.has(third) and ben.fetch(g, third) == plan)
verdict(unless(cara.fetch(g, third, 20) == plan, "the latest version has no file for the returner"))
