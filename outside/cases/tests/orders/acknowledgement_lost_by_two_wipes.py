"""P6. B acknowledges A's order, loses its disk and recovers. Later A does. A's roll call must still have the
acknowledgement. In the control only A loses its disk."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

a, b, c, d = [Node(name) for name in "ABCD"]
g = a.found("Ops", b, c, d)
order = a.send(g, "Evacuate", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: order in b.ids())
b.post(at + "/acknowledge")


def has_it():
    return b.id in a.post(at + "/roll-call")["acknowledged"]


def lose_disk(node):
    node.kill()
    node.wipe()
    node.start()
    need(lambda: order in node.ids(), 90)
    node.post(f"/v1/groups/{g}/accept")
    time.sleep(20)


need(has_it)
if not CONTROL:
    lose_disk(b)
lose_disk(a)
verdict(unless(until(has_it, 30), "the roll call says that B has not acknowledged"))
