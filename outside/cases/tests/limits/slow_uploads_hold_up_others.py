"""I971. Two slow uploads hold up every other client's file of over 780 KB (promise 47). Each sends a 10 MB file at 10
KB/s. In the control there is one of them."""

import os
import socket
import subprocess
import time

from harness.case import CONTROL, PROGRAM, ROOT, STARTED, say, unless, verdict
from harness.node import Node

ana = Node("Ana")
group = ana.found("River")
host, port = ana.api["url"].removeprefix("http://").split(":")
links = [socket.create_connection((host, int(port))) for _ in range(1 if CONTROL else 2)]
for link in links:
    head = (
        f"POST /v1/groups/{group}/files HTTP/1.1\r\nHost: {host}:{port}\r\nAuthorization: Bearer {ana.api['token']}\r\n"
    )
    link.sendall(
        f'{head}Content-Type: application/json\r\nContent-Length: 13900000\r\n\r\n{{"name":"a","bytes":"'.encode()
    )
time.sleep(1)
(ROOT / "plan.pdf").write_bytes(os.urandom(2_000_000))
line = [PROGRAM, "--data", ana.data, "send", group, "Evacuate by this plan", "--urgent", "--file", ROOT / "plan.pdf"]
STARTED.append(send := subprocess.Popen(line, stdout=subprocess.DEVNULL))
end = time.monotonic() + 130
while send.poll() is None and time.monotonic() < end:
    for link in links:
        link.sendall(b"A" * 1000)
    time.sleep(0.1)
say("send:", send.poll())
verdict(unless(send.poll() == 0, f"`send --urgent --file` of 2 MB has not gone through; exit {send.poll()}"))
