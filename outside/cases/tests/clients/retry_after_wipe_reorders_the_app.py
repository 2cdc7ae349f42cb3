"""R11. A's disk is wiped. While its old messages come back, its client repeats one of them, which is `ahead` just
then, with its retry key. A's app must show A's messages in send order, as B's does. The control does not repeat
it."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air, faults = Air(0.002), []
a, b, c = [Node(name, air) for name in "ABC"]
g, ids = a.found("Ops", b, c), []
for i in range(400):
    ids.append(a.send(g, f"m{i} " + "x" * 300, retry_key=f"m{i}"))
    if i % 50 == 49:
        b.post(f"/v1/groups/{g}/refresh")
    time.sleep(0.03)
need(lambda: set(ids) <= b.ids() and all(a.state(g, id) == "saved" for id in ids), 60)
air.delay_s = 0.1
# Now and then all comes back in its turn, and there is nothing to repeat.
for _ in range(8):
    a.kill()
    a.wipe()
    a.start()
    until(lambda: len(a.of("ahead")) > 1 or set(ids) <= a.ids("accepted"), 40)
    if len(a.of("ahead")) > 1:
        break
need(lambda: len(a.of("ahead")) > 1, 40, "nothing came ahead")
old = min(a.of("ahead"), key=lambda x: x["clock"])
text = old["content"]["text"]
if not CONTROL:
    assert a.send(g, text, retry_key=text.split()[0]) == old["id"]
need(lambda: set(ids) <= a.ids("accepted"), 60)
time.sleep(3)
say("its clocks at A:", [x["clock"] for x in a.of("ahead", "accepted", "dated") if x["id"] == old["id"]])


def order(x):
    return [
        it["content"]["text"].split()[0]
        for e in x.entries(g)
        for k, it in e["what"].items()
        if k in ("shown", "accepted")
    ]


own, theirs = order(a), order(b)
faults += unless(own == theirs, f"repeated {text.split()[0]}; A's app ends {own[-3:]}, B's {theirs[-3:]}")
verdict(faults)
