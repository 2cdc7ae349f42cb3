"""S7. A group keeps messages for a day. One member's node runs for 9 minutes at a time, and is stopped cleanly. After
three days of running it must have erased a message. The minutes pass as leaps of all its clocks. Control: 11
minutes at a time."""

import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

keep_s, run_s, all_s = 86400, 660 if CONTROL else 540, 3 * 86400
a, b, phone = Node("a"), Node("b"), Node("phone", shim=True)
group = a.found("Ops", b, phone)
a.call("PUT", f"/v1/groups/{group}/keep", {"keep_s": keep_s})
a.send(group, "names of the injured")
need(lambda: phone.texts())
a.stop()
b.stop()
for _ in range(all_s // run_s):
    phone.run_on(run_s)
    phone.view(group)
    time.sleep(0.02)
    phone.stop()
    phone.start()
time.sleep(2)
if phone.texts():
    verdict([f"after {all_s} s of running, a message that is kept for {keep_s} s can still be read: {phone.texts()}"])
verdict([])
