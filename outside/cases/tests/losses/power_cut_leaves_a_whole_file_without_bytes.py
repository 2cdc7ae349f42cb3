"""I501. Small files are saved, and whole at five members. All lose power. A file that a node then calls whole must be
there. Control: they are only killed."""

import os

from harness.case import CONTROL, need, unless, verdict
from harness.disk import FrailNode

ana, *rest = nodes = [FrailNode(it) for it in ("Ana", "Ben", "Cy", "Dee", "Eve")]
g = ana.found("Ops", *rest)
files = [ana.send_file(g, "note.bin", os.urandom(3000)) for _ in range(9)]
need(lambda: all(ana.state(g, it) == "saved" for it in files))
need(lambda: all(node.has(it) and node.file_state(g, it, "POST") == "whole" for node in rest for it in files))
for node in nodes:
    node.kill() if CONTROL else node.cut()
faults = []
for node in rest:
    node.start()
    whole = [it for it in files if node.has(it) and node.file_state(g, it) == "whole"]
    statuses = [node.ask("GET", f"/v1/groups/{g}/messages/{it}/file/bytes")[0] for it in whole]
    faults += unless(set(statuses) <= {200}, f"{node} calls files whole whose bytes are gone")
    node.kill()
verdict(faults)
