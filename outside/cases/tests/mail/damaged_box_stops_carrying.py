"""U5. A box's store is damaged, and set aside. Its gate opens again, so phones go on using it. It must go on carrying
their mail. Control: a plain restart."""

import os
import time

from harness.case import CONTROL, say, show, unless, verdict
from harness.node import Node
from harness.phone import Phone

box, ben = Node("Box"), Node("Ben")
pia = Phone(box)
g = ben.found("River", pia)
ben.do("mail", "use", box.card())
time.sleep(3)
ben.stop(), box.stop()
if not CONTROL:
    for it in (box.data / "store").rglob("*"):
        if it.is_file() and it.stat().st_size and it.name not in ("format", "version"):
            with open(it, "r+b") as file:
                file.write(os.urandom(min(it.stat().st_size, 4096)))
box.start()
say(box.get("/v1/disk")["set_aside"], sorted(it.name for it in box.data.iterdir()))
assert CONTROL or box.get("/v1/disk")["set_aside"]
time.sleep(8)
show(box.cli("gate")), show(box.cli("mail")), show(box.cli("doctor"))
m = pia.send(g, "Two trapped at the mill")
time.sleep(15)
say(pia.state(g, m), pia.screen()[:300])
pia.close_page()
ben.start()
show(ben.cli("mail", "exchange"))
verdict(unless(ben.comes_to_read("Two trapped at the mill"), "the gate is open, and the box carries no mail"))
