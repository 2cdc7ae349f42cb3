"""V2. One start with a clock that is behind must not make mail unreadable."""

import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

a, b = Node("A"), Node("B", shim=True)
g = a.found("River", b)
b.send(g, "hello")
need(a.texts)
b.stop()
a.send(g, "letter")
time.sleep(1)
stick = a.post("/v1/mail/write")
a.stop()
b.set_clock(0 if CONTROL else -365 * 86400)
b.start()
for _ in range(8):
    time.sleep(1)
    b.ask("POST", f"/v1/app/conversations/{g}/watch")
b.stop()
b.set_clock(0)
b.start()
loaded = b.post("/v1/mail/load", stick)
verdict(unless(b.comes_to_read("letter"), f"the letter is not shown: {loaded}"))
