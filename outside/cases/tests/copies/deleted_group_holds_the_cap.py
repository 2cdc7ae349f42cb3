"""D4. Ana fills her share with files in a group of three, leaves and deletes it. She must then be able to send a file
elsewhere. Control: a group of four."""

import base64
import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a = Node("Ana", flags=["--files-mb", "16"])
b, c, d = [Node(n) for n in "BCD"]
g = a.found("Old", b, c, *[d] * CONTROL)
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
r = until(lambda: send()[0] == 200, 200, 5)
say(a.get("/v1/files"), [x["name"] for x in a.groups()])
verdict(unless(r, f"200 s after the deletion: {send()}"))
