"""C22. `tidewater forward` fetches a large file that is not here yet. It must do so for one whose caption was
corrected too, and not say that it may have expired. Control: no correction."""

import os

from harness.case import CONTROL, need, verdict
from harness.node import Node

nodes = [Node(f"Unit {n}") for n in range(7)]
base, data = nodes[0], os.urandom(600_000)
g, other = base.found("River", *nodes[1:]), base.found("Medical", *nodes[1:])
id = file = base.send_file(g, "plan.pdf", data, text="Plan")
if not CONTROL:
    id = base.do("correct", g, file, "Today's plan")
need(lambda: all(it.has(id) for it in nodes) and base.get(f"/v1/groups/{g}/messages/{file}")["state"] == "saved")
reader = next(it for it in nodes if it.get(f"/v1/groups/{g}/messages/{file}/file")["state"] == "absent")
done = reader.cli("forward", g, id, other)
verdict([done.stderr.strip()] * bool(done.returncode))
