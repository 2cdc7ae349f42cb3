"""I22. A sends the wrong file, and corrects that with the right one. Then it corrects the caption. A handover and a
forward must not have the wrong file. Control: the caption is not corrected."""

import base64

from harness.case import CONTROL, need, say, verdict
from harness.handover import hand
from harness.node import Node

a, x, relief, j = [Node(n) for n in ("A", "X", "Relief", "J")]
g, to = a.found("Ops", x), x.found("Air", j)
G = f"/v1/groups/{g}"
m = a.send_file(g, "patients.pdf", b"WRONG", "Plna")
draft = a.get(f"{G}/messages/{m}/correction")["correction"]
m = a.post(G + "/files", {"name": "plan.pdf", "bytes": base64.b64encode(b"RIGHT").decode(), "message": draft})["id"]
if not CONTROL:
    m = a.do("correct", g, m, "Plan")
need(lambda: x.has(m))
a.add(g, relief)
hand(g, a, [relief])
got = {"a member": x.fetch(g, m, 5), "the relief": relief.fetch(g, m, 5)}
got["the other group"] = j.fetch(to, x.do("forward", g, m, to), 5)
say(got)
verdict([f"{who} gets the file that was replaced" for who, data in got.items() if data == b"WRONG"])
