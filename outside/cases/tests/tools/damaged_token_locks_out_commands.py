"""O14. A damaged `api-token` is taken as it is. Zeroed, no command but `stop` works, at every restart. Cut short,
what is left is the token. Control: the file is left alone."""

from harness.case import CONTROL, show, verdict
from harness.node import Node

ana, faults = Node("Ana"), []
ana.stop()
path = ana.data / "api-token"
token = path.read_bytes()
for damage in bytes(len(token)), token[:1]:
    if not CONTROL:
        path.write_bytes(damage)
    ana.start()
    if len(ana.api["token"]) < 16:
        faults.append(f"the API's token is {ana.api['token']!r}")
    if show(ana.cli("status")).returncode:
        show(ana.cli("doctor"))
        faults.append("the node runs, and no command can use it")
    ana.stop()
verdict(faults)
