"""R7. An order is kept for good, and expiry is turned on afterwards. B acknowledges, and later says "unable" (saved)
while the sender is off. Once that has expired, neither the sender's roll call nor B's own app may say "acknowledged".
The control has no expiry. About 150 s."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = a.found("Ops", b, c, d)
order = a.send(g, "Hold the bridge", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: order in b.ids())
b.post(at + "/acknowledge")
need(lambda: a.of("acknowledged"))
if not CONTROL:
    a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
time.sleep(2)
a.kill()
no = (b.post(at + "/unable", {"text": "pulling out"}))["id"]
need(lambda: b.state(g, no) == "saved")
until(lambda: all(x.of("expired") for x in (b, c, d)), 140)
a.start()
for _ in range(12):
    call = a.post(at + "/roll-call")
    time.sleep(1)
faults += unless(b.id not in call["acknowledged"], "the roll call: " + str(call))
[e] = [e for e in b.entries(g) if e["what"].get("shown", {}).get("id") == order]
faults += unless(e["unable"], f"B's app: answered {e['answered']}, unable {e['unable']}")
verdict(faults)
