"""D3. A caption's correction is retried with its key after a restore, before the original is back. It must have the
same ID, and be sent once. Control: a text with no file."""

import os
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
a, b, c = [Node(n, air) for n in "ABC"]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
a.stop()
a.back_up()
a.start()
f = a.send(g, "x") if CONTROL else a.send_file(g, "p", os.urandom(2000), "x")
need(lambda: a.state(g, f) == "saved")
body = {**a.get(G + f"/messages/{f}/correction")["correction"], "text": "y", "retry_key": "k1"}


def go():
    r = a.ask("POST", G + "/messages", body)
    say(r)
    return r[1].get("id")


m = go()
need(lambda: a.state(g, m) == "saved")
a.kill()
a.restore()
air.split([a])
a.start()
m2 = go()
air.heal()
time.sleep(30)
m3 = go()
say(b.texts(), a.state(g, m), m2 and a.state(g, m2))
verdict(unless(m2 in (m, None) and m3 == m, "the retry has another ID") + unless(b.texts() == ["x", "y"], "sent twice"))
