"""U2. A team has two desks. Pia's phone has the new app from the first, and writes a message with nobody in reach. She
then opens the app at the second, which still runs 0.2.0, and leaves. Her app must still open. That release's program
for phones refuses her store, and is not built here, so an empty one stands for it. Control: the second is upgraded."""

import gzip
import os
import time

from harness.case import CONTROL, PROGRAM, ROOT, released, say, unless, until, verdict
from harness.node import Node
from harness.phone import DESK, Phone

first, ben = Node("Desk"), Node("Ben")
pia = Phone(first)
g = first.found("River", ben, pia)
first.stop()
pia.send(g, "Two trapped at the mill")
pia.close_page()

if not CONTROL:
    os.environ["TIDEWATER_PHONE_PROGRAM"] = str(ROOT)
    for name in ("node.js.gz", "node_bg.wasm.gz"):
        (ROOT / name).write_bytes(gzip.compress(b""))
second = Node("Second", program=PROGRAM if CONTROL else released("0.2.0"))
second.call("PUT", "/v1/desk", DESK)
pia.open_page()
time.sleep(8)
pia.close_page()
second.stop()

pia.open_page()
opens = until(lambda: "River" in pia.screen(), 25, 1)
say(pia.screen()[:400])
verdict(unless(opens, "away from any desk the app no longer opens, and a confirmed message is shut in"))
