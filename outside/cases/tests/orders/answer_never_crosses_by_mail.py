"""Q6. B acknowledges A's order. A is out for a moment, in which B says "unable". A is added again, and from then on
only sticks cross. A's roll call must come to say unable. Control: B says it once A is back. HOW=ack: B's only answer
is a tap."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node, stick

is_ack = os.environ.get("HOW") == "ack"
air = Air()
a, b, c, d = [Node(n, air) for n in "ABCD"]
g = c.found("Ops", a, b, d)
order = a.send(g, "Take the boat to Elm St", acknowledge="everyone")
at = f"/v1/groups/{g}/messages/{order}"
need(lambda: b.has(order))
if not is_ack:
    b.post(at + "/acknowledge")
    need(lambda: b.id in a.get(at + "/roll-call")["acknowledged"])
air.split([a, d])


def answer():
    b.post(at + "/acknowledge") if is_ack else b.post(at + "/unable", {"text": "The engine is dead"})


c.remove(g, a)
need(lambda: not b.lists(g, a))
if not CONTROL:
    answer()
time.sleep(2)
stick(b, d)
c.post(f"/v1/groups/{g}/members", {"cards": [a.card()]})
need(lambda: a.id in b.view(g)["epoch"]["roster"])
if CONTROL:
    answer()
for _ in range(4):
    stick(b, a)
    stick(a, b)
later = b.send(g, "Later")
stick(b, a)
need(lambda: a.has(later) and a.is_in(g), 10)
lists = [name for name, people in a.get(at + "/roll-call").items() if b.id in people]
say("A has B under", lists)
verdict(
    unless(("acknowledged" if is_ack else "unable") in lists, f"after five sticks A's roll call has B under {lists}")
)
