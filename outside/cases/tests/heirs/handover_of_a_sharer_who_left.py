"""N8. As in `replacement_cannot_open_a_handover`, but the sharer has left before the loss. Control: she stays."""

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
if not CONTROL:
    ana.post(f"/v1/groups/{g}/leave")
    need(lambda: all(it["id"] != ana.id for it in ben.get(f"/v1/groups/{g}")["members"]))
xan.kill()
base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": 0})
xan = replace(base, xan)
confirm(ben, g, xan)
need(lambda: xan.has(handover))
verdict(unless(until(lambda: reads(xan), 20, 1), "it is shown the handover, and cannot open it"))
