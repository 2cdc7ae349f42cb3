"""I22. With 0.2.0, A sends the wrong file, and corrects that with the right one. All upgrade, and A corrects the
caption. A member and a forward must have the right file. Control: they upgrade before the file is replaced."""

import base64

from harness.case import CONTROL, PROGRAM, need, released, say, verdict
from harness.node import Node

old = released("0.2.0")
a, x, j = [Node(n, program=old) for n in "AXJ"]
g, to = a.found("Ops", x), x.found("Air", j)
G = f"/v1/groups/{g}"


def upgrade() -> None:
    for node in (a, x, j):
        node.stop()
        node.start(PROGRAM)


m = a.send_file(g, "patients.pdf", b"WRONG", "Plna")
need(lambda: x.has(m))
if CONTROL:
    upgrade()
draft = a.get(f"{G}/messages/{m}/correction")["correction"]
m = a.post(G + "/files", {"name": "plan.pdf", "bytes": base64.b64encode(b"RIGHT").decode(), "message": draft})["id"]
need(lambda: x.has(m) and x.fetch(g, m) == b"RIGHT")
if not CONTROL:
    upgrade()
m = a.do("correct", g, m, "Plan")
need(lambda: x.has(m))
got = {"a member": x.fetch(g, m)}
got["the other group"] = j.fetch(to, x.do("forward", g, m, to))
say(got)
verdict([f"{who} gets {data!r}" for who, data in got.items() if data != b"RIGHT"])
