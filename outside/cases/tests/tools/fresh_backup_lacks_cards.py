"""O11. The guide says to back up the identity "once you are in your groups". Done within 10 s of that, or at any time
after a clean stop within those, the backup has no colleagues' cards, and nothing says so. Restored at a new address,
it finds no group. Control: the node runs 12 s more."""

import time

from harness.case import CONTROL, ROOT, ok, run, show, until, verdict
from harness.node import Node

ben, cruz, ana = Node("Ben"), Node("Cruz"), Node("Ana")
group = ben.found("River", ana, cruz)
if CONTROL:
    time.sleep(12)
ana.stop()
ok(show(ana.cli("identity", "backup", "stick", "--passphrase-file", "words")))
ok(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words"))
ana = Node(data=ROOT / "new")
verdict([] if until(lambda: ana.is_in(group), 30) else ["the restored node has no group after 30 s"])
