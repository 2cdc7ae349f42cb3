"""I961. Each download of a file is held whole in memory, with no bound on their number. The node may use 500 MB
(RLIMIT_DATA stands in for a small board). 60 clients ask for one 10 MB file, and read slowly. The control has 60
clients upload such a file as slowly, and then download it one after another."""

import os
import resource
import socket
import time

from harness.case import CONTROL, say, unless, verdict
from harness.node import Node

ana = Node("Ana")
group = ana.found("River")
data = os.urandom(10_000_000)
file = ana.send_file(group, "plan.pdf", data)
resource.prlimit(ana.process.pid, resource.RLIMIT_DATA, (500 << 20, 500 << 20))
host, port = ana.api["url"].removeprefix("http://").split(":")
head = f"HTTP/1.1\r\nHost: {host}:{port}\r\nAuthorization: Bearer {ana.api['token']}\r\n"
path, links = f"/v1/groups/{group}/messages/{file}/file/bytes", []


def megabytes():
    return next((int(it.split()[1]) >> 10 for it in open(f"/proc/{ana.process.pid}/status") if "VmRSS" in it), 0)


for count in range(60):
    if ana.process.poll() is not None:
        break
    links.append(link := socket.socket())
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    try:
        link.connect((host, int(port)))
        if CONTROL:
            link.sendall(f'POST /v1/groups/{group}/files {head}Content-Length: 13400000\r\n\r\n{{"name"'.encode())
            assert ana.ask("GET", path)[1] == data
        else:
            link.sendall(f"GET {path} {head}\r\n".encode())
            link.settimeout(2)
            link.recv(1000)
    except TimeoutError:
        pass
    except OSError:
        break
    if count % 10 == 9:
        say(count + 1, "clients:", megabytes(), "MB")
time.sleep(2)
code = ana.process.poll()
verdict(
    unless(code is None, f"the node ended with {code} at client {len(links)}: {ana.log.read_text().splitlines()[-2:]}")
)
