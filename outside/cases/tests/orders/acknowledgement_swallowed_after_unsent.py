"""R8. B said "unable", then acknowledged while it could not send, and its folder is moved (a copy), so that draft is
`unsent`. With all in reach B acknowledges again, and gets a 200. The sender must be told. The control restarts B on
its own folder."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c = [Node(name, air) for name in "ABC"]
g = a.found("Ops", b, c)
order = a.send(g, "Go north", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: a.state(g, order) == "saved")
no = (b.post(at + "/unable", {"text": "engine dead"}))["id"]
need(lambda: b.state(g, no) == "saved")
b.kill()
air.split([b])
b.start()
b.post(at + "/acknowledge")
b.stop()
if not CONTROL:
    b.back_up()
    b.restore()
air.heal()
b.start()
time.sleep(12)
say("offered as unsent:", str([(x["content"]["text"], x["extensions"]) for x in b.get(f"/v1/groups/{g}/unsent")]))
say("acknowledge again:", b.ask("POST", at + "/acknowledge"))
for _ in range(15):
    call = a.post(at + "/roll-call")
    time.sleep(1)
say("B's app:", [(e["answered"], e["unable"]) for e in b.entries(g) if e["what"].get("shown", {}).get("id") == order])
faults += unless(b.id in call["acknowledged"], str(call))
verdict(faults)
