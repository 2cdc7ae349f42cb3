"""N8. Xan joined, and was handed the last shift. Xan's device is lost, and its replacement is confirmed. That must be
able to read the handover too. Control: Xan's node is only wiped."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import confirm, organisation, replace

base, ana, ben, cy, xan = organisation([(it, it == "Base", "") for it in ("Base", "Ana", "Ben", "Cy", "Xan")])
g = ana.found("River", ben, cy)
ana.send(g, "The night shift")
time.sleep(1)
ana.add(g, xan)
plan = ana.post(f"/v1/groups/{g}/handovers/plan", {"to": [xan.id], "hours": 1})
handover = ana.post(f"/v1/groups/{g}/handovers", plan["handover"])["id"]
need(lambda: ana.state(g, handover) == "saved")


def reads(node):
    node.file_state(g, handover, "POST")
    return node.ask("GET", f"/v1/groups/{g}/messages/{handover}/quotes")[0] == 200


need(lambda: reads(xan))
xan.kill()
if CONTROL:
    xan.wipe()
    xan.start()
else:
    base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": 0})
    xan = replace(base, xan)
    confirm(ben, g, xan)
need(lambda: xan.has(handover))
verdict(unless(until(lambda: reads(xan), 20, 1), "it is shown the handover, and cannot open it"))
