"""H2. Ana fills her share in a group of three, leaves, deletes it, and is invited again. She cannot open the old
files, so they must not fill her share. Control: not invited."""

import base64
import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a = Node("Ana", flags=["--files-mb", "16"])
b, c, d = [Node(n) for n in "BCD"]
g = a.found("Old", b, c)
o = a.found("New", b, c, d)
G = f"/v1/groups/{g}"
fs = [a.send_file(g, "p.jpg", os.urandom(240000)) for _ in range(8)]
need(lambda: all(a.state(g, f) == "saved" for f in fs))


def send():
    return a.ask("POST", f"/v1/groups/{o}/files", {"name": "n", "bytes": base64.b64encode(os.urandom(240000)).decode()})


say(send())
a.post(G + "/leave")
need(lambda: a.standing(g) == "out")
time.sleep(2)
a.call("DELETE", G)
time.sleep(20)
if not CONTROL:
    b.post(G + "/members", {"cards": [a.card()]})
    need(lambda: a.is_in(g))
time.sleep(5)
r = until(lambda: send()[0] == 200, 30, 5)
say(a.get("/v1/files"), [(x["name"], x["is_request"]) for x in a.groups()], a.file_state(g, fs[0]))
verdict(unless(r, f"{send()}"))
