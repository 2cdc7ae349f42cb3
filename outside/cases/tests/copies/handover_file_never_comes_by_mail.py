"""C13. A joiner who is reached only by stick is handed the last hour, with a 20 KB photo. The photo must come by mail
too. Control: the photo is sent after the join."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, verdict
from harness.node import Node

air = Air()
base, boat, dan = Node("Base", air), Node("Boat", air), Node("Dan", air, side=1)
g, data = base.found("River", boat), os.urandom(20_000)


def carry(writer, reader):
    reader.post("/v1/mail/load", writer.post("/v1/mail/write"))
    time.sleep(3)


photo = base.send_file(g, "photo.jpg", data, text="The breach")
base.post(f"/v1/groups/{g}/members", {"cards": [dan.card()]})
carry(base, dan)
dan.post(f"/v1/groups/{g}/accept")
carry(dan, base)
handover = base.do("hand-over", g, "Dan", "--hours", "1")
if CONTROL:
    photo = base.send_file(g, "photo.jpg", data, text="The breach")
carry(base, dan)
assert "photo.jpg" in dan.do("shared", g, handover)
route = f"/v1/groups/{g}/messages/{photo}/file"
for _ in range(4):
    if dan.post(route)["state"] != "whole":
        carry(dan, base)
        carry(base, dan)
verdict([f"after four more round trips: {dan.get(route)}"] * (dan.ask("GET", route + "/bytes")[1] != data))
