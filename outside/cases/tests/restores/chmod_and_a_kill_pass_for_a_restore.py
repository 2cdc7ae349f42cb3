"""B11. `chmod -R go-rwx` on the data folder, and then a kill. The next start must not take the folder for a backup.
Control: no chmod."""

import subprocess
import time

from harness.case import CONTROL, unless, verdict
from harness.node import Node

ana, ben = Node("Ana"), Node("Ben")
g = ana.found("River", ben)
ben.stop()
time.sleep(1)
if not CONTROL:
    subprocess.run(["chmod", "-R", "go-rwx", ana.data], check=True)
ana.kill()
ana.start()
verdict(unless(not ana.view(g)["is_in_doubt"], "it takes itself for restored"))
