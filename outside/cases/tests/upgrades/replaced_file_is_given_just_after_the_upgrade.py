"""I22. With 0.2.0, A replaces eight files among hundreds, and corrects their captions. X upgrades, and asks for them at
once. It must be given the right ones. Control: it asks five seconds later."""

import base64
import time

from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.node import Node

a, x = [Node(n, program=released("0.2.0")) for n in "AX"]
g = a.found("Ops", x)
G = f"/v1/groups/{g}"
for n in range(400):
    a.send_file(g, "note.txt", b"%d" % n)
captions = []
for _ in range(8):
    m = a.send_file(g, "patients.pdf", b"WRONG", "Plna")
    draft = a.get(f"{G}/messages/{m}/correction")["correction"]
    m = a.post(G + "/files", {"name": "plan.pdf", "bytes": base64.b64encode(b"RIGHT").decode(), "message": draft})["id"]
    need(lambda m=m: x.has(m), 120)
    captions.append(a.do("correct", g, m, "Plan"))
need(lambda: x.has(captions[-1]))
x.stop()
x.start(PROGRAM)
time.sleep(5 * CONTROL)
names = {x.get(f"{G}/messages/{it}/file")["name"] for it in captions}
verdict(unless(names == {"plan.pdf"}, "a file that was replaced is given"))
