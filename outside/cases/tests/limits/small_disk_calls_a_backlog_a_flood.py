"""I1042. A member with 600 MB free is off while a dispatcher writes 3,500 long messages, which are saved.
When it is back only the dispatcher is in reach. It must get them all, and blame nobody. Control: it has 4 GB."""

import os
import time

from harness.case import CONTROL, need, small_disk, unless, until, verdict
from harness.node import Node

returner = Node("Returner", data=small_disk(4000 if CONTROL else 600) / "returner")
dispatcher, ana, ben = [Node(name) for name in ("Dispatcher", "Ana", "Ben")]
group = dispatcher.found("Dispatch", returner, ana, ben)
time.sleep(3)
returner.stop()
sent = [dispatcher.send(group, os.urandom(8000).hex()) for _ in range(3500)]
need(lambda: dispatcher.state(group, sent[-1]) == "saved")
ana.stop()
ben.stop()
returner.start()


def has_all():
    return set(sent) <= returner.ids("shown")


until(lambda: returner.view(group)["flooding"] or has_all(), 300, 5)
verdict(
    unless(not returner.view(group)["flooding"], "the dispatcher is called a flooder")
    + unless(has_all(), "messages are lacking")
)
