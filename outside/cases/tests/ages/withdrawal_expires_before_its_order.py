"""R5. A writes an order that waits (it has just started alone), turns expiry on, and cancels the order. The order is
kept for good, so its cancellation must be too. D, who is off for a while, must not be given the order as live. The
control cancels after the order was sealed. About 150 s."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c, d = [Node(name, air) for name in "ABCD"]
g = a.found("Ops", b, c, d)
d.kill()
a.kill()
air.split([a])
a.start()
order = a.send(g, "Blow the dam", acknowledge="everyone", urgent=True)
at = f"/v1/groups/{g}/messages/{order}"
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
if CONTROL:
    air.heal()
    need(lambda: a.state(g, order) == "saved", 60)
off = a.send(g, **{**(a.get(at + "/correction"))["withdrawal"], "text": "Cancelled"})
air.heal()
need(lambda: a.state(g, order) == a.state(g, off) == "saved", 60)
say("expired at all three:", until(lambda: all(x.of("expired") for x in (a, b, c)), 150))
d.start()
need(lambda: order in d.ids())
time.sleep(8)
[entry] = [e for e in d.entries(g) if e["what"].get("shown", {}).get("id") == order]
answer = d.ask("POST", at + "/acknowledge")
faults += unless(
    entry["fate"] and answer[0] == 409, str(f"at D: fate {entry['fate']}, pin {entry['pin']}, acknowledge {answer}")
)
verdict(faults)
