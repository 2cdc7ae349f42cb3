"""L4. A backup is copied over the folder while the node runs, and it is then restarted cleanly. It must not write for
someone whom it had removed. Control: it is stopped first."""

import subprocess
import time

from harness.air import Air
from harness.case import CONTROL, ROOT, need, unless, verdict
from harness.node import Node

air = Air()
a, b, c, x = [Node(n, air) for n in ("Ana", "Ben", "Cy", "Xan")]
g = a.found("Ops", b, c, x)
air.split([c, x])
a.stop()
a.back_up()
a.start()
a.call("DELETE", f"/v1/groups/{g}/members/{x.id}?for_cause=true")
need(lambda: not b.lists(g, x))
time.sleep(2)
a.restart()
time.sleep(8)
if CONTROL:
    a.stop()
subprocess.run(["cp", "-a", f"{ROOT}/backup{a.port}/.", a.data], check=True)
time.sleep(1)
if not CONTROL:
    a.stop()
air.split([b])
a.start()
need(lambda: a.is_in(g))
a.send(g, "secret")
verdict(unless(not x.comes_to_read("secret", 20), "the removed member reads it"))
