"""R13. A photo arrives while C's disk is low, and space is then freed. The photo must come by itself. The disk is a
tmpfs in a mount namespace of the case's own. The control has room all along."""

import os
import shutil
import time

from harness.case import CONTROL, need, say, small_disk, unless, until, verdict
from harness.node import Node

disk = small_disk(400)
a, *others = [Node(name) for name in "ABDEFG"]
c = Node("C", data=disk / "data", flags=["--reserve-mb", "8"])
g = a.found("Ops", *others, c)
with open(disk / "filler", "wb") as filler:
    if not CONTROL:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (30 << 20))
time.sleep(12)
sent = {a.send_file(g, f"{n}.jpg", os.urandom(20000)) for n in range(10)}
need(lambda: sent <= c.ids() and all(a.state(g, it) == "saved" for it in sent))
time.sleep(2)


def states():
    return {c.file_state(g, it) for it in sent}


say("while low:", states())
(disk / "filler").unlink()
verdict(unless(until(lambda: states() == {"whole"}, 80, 1), f"80 s after space was freed: {states()}"))
