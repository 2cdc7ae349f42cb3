"""B11. The node is killed after a `chmod -R go-rwx` of its folder. A message that waits must still go after the next
start. Control: no chmod."""

import subprocess

from harness.case import CONTROL, unless, verdict
from harness.node import Node

ana, ben, cy = Node("Ana"), Node("Ben"), Node("Cy")
g = ana.found("River", ben, cy)
for it in ben, cy, ana:
    it.stop()
ana.start()
message = ana.send(g, "Evacuate the school")
if not CONTROL:
    subprocess.run(["chmod", "-R", "go-rwx", ana.data], check=True)
ana.kill()
ana.start()
for it in ben, cy:
    it.start()
verdict(unless(ben.comes_to_read("Evacuate the school", 40), f"it is {ana.state(g, message)}"))
