"""I86. As U5, but the box ran 0.2.0 when its store was damaged, and is then upgraded. Its gate is open, so it must
carry mail. Control: it runs this program once before the damage."""

import gzip
import os
import time

from harness.case import CONTROL, PROGRAM, ROOT, released, show, unless, until, verdict
from harness.node import Node
from harness.office import open_desk

os.environ["TIDEWATER_PHONE_PROGRAM"] = str(ROOT)
for name in ("node.js.gz", "node_bg.wasm.gz"):
    (ROOT / name).write_bytes(gzip.compress(b""))
box = Node("Box", program=released("0.2.0"))
open_desk(box)
assert box.get("/v1/mail")["bag"]
box.stop()
if CONTROL:
    box.start(PROGRAM), time.sleep(2), box.stop()
for it in (box.data / "store").rglob("*"):
    if it.is_file() and it.stat().st_size and it.name not in ("format", "version"):
        with open(it, "r+b") as file:
            file.write(os.urandom(min(it.stat().st_size, 4096)))
box.start(), time.sleep(1), box.stop()
box.start(PROGRAM)
assert box.get("/v1/disk")["set_aside"] and box.get("/v1/gate")["gate"]
is_carrying = until(lambda: box.get("/v1/mail")["bag"], 10)
show(box.cli("gate")), show(box.cli("mail")), show(box.cli("doctor"))
verdict(unless(is_carrying, "the gate is open, and the box carries no mail"))
