"""B8. Ana is in eight groups with different people, all running. Her identity is restored on a new device at a new
address. Every group must come back. Control: six groups."""

import time

from harness.case import CONTROL, ROOT, ok, run, unless, until, verdict
from harness.node import Node

ana = Node("Ana")
others = [Node(f"P{n}") for n in range(6 if CONTROL else 8)]
groups = {it.found(f"With {it}", ana): it for it in others}
time.sleep(23)
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ana.stop()
ok(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words"))
ana = Node(data=ROOT / "new")
for g, other in groups.items():
    other.send(g, "Ana, are you there?")
verdict(unless(until(lambda: all(map(ana.is_in, groups)), 60), f"only {len(ana.groups())} groups have come back"))
