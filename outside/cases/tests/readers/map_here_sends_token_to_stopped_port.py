"""C18. `tidewater map here` reads a receiver's lines for hours. If the node is stopped meanwhile, it must not send
the token and the position to whatever has its port then (docs/api.md, "Getting in"). The listener here is this
script's own. Control: a new `map here` is run for that line."""

import socket
import subprocess

from harness.case import CONTROL, HOST, PROGRAM, STARTED, need, verdict
from harness.node import Node

base, boat = Node("Base"), Node("Boat")
g = base.found("River", boat)
base.do("map", "share", g)
here = subprocess.Popen(
    [PROGRAM, "--data", base.data, "map", "here"],
    stdin=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
    bufsize=1,
)
STARTED.append(here)
here.stdin.write("29.76,-95.37\n")
need(lambda: boat.get(f"/v1/groups/{g}/map")["members"])
base.stop()
listener = socket.create_server((HOST, int(base.api["url"].rsplit(":", 1)[1])))
listener.settimeout(5)
base.cli("map", "here", "29.77,-95.38") if CONTROL else here.stdin.write("29.77,-95.38\n")
try:
    heard = listener.accept()[0].recv(4096).decode()
except TimeoutError:
    heard = ""
listener.close()
base.start()
verdict(["the listener was sent the token, which is still the node's after its restart"] * (base.api["token"] in heard))
