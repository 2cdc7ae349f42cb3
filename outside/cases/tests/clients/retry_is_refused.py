"""V3. A handover that is repeated with its retry key after a restart must give the same ID."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

a, b = Node("A"), Node("B")
g = a.found("River", b)
b.send(g, "hello")
need(a.texts)
c = Node("C")
a.add(g, c)
time.sleep(2)
request = a.post(f"/v1/groups/{g}/handovers/plan", {"to": [c.id], "hours": 1})["handover"] | {"retry_key": "1"}
first = a.post(f"/v1/groups/{g}/handovers", request)["id"]
time.sleep(2)
b.stop()
c.stop()
if not CONTROL:
    a.restart()
status, second = a.ask("POST", f"/v1/groups/{g}/handovers", request)
verdict(unless(second.get("id") == first, f"it gave {first}, and then {status} {second}"))
