"""B4. Mail that a box has taken must outlast a kill, however slow its disk is."""

import threading
import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

ana, ben, box = Node("Ana"), Node("Ben"), Node("Box", shim=True)
g = ana.found("River", ben)
box.do("mail", "carry", "on")
for node in ana, ben:
    node.do("mail", "use", box.card())
ben.send(g, "hello")
need(ana.texts)
time.sleep(3)
ben.stop()
box.dial("hang", 0 if CONTROL else 1)
threading.Timer(3, box.dial, ("hang", 0)).start()
# This sync hangs, and the bundle's has to wait behind it.
threading.Thread(target=box.cli, args=("name", "Depot")).start()
time.sleep(0.5)
order = ana.send(g, "Evacuate the school")
need(lambda: ana.state(g, order) == "sent")
ana.do("mail", "exchange")
ana.kill()
box.kill()
box.start()
ben.start()
ben.do("mail", "exchange")
verdict(unless(ben.comes_to_read("Evacuate the school"), "the box took the mail, and has lost it by a kill"))
