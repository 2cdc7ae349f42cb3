"""I328. Relief was handed a photo, and passes the hours on to Next while its author is cut off and corrects the
caption. After the heal Relief shares the remainder. The correction must have the photo. Control: Relief shares the
hours anew."""

import random
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import correct, hand
from harness.node import Node

air = Air()
a, b, r, s = [Node(it, air) for it in ["A", "B", "Relief", "Next"]]
g = a.found("Ops", b)
G = f"/v1/groups/{g}"
photo = random.randbytes(20_000)
m = a.send_file(g, "bridge.jpg", photo, "The bridge is sound")
a.add(g, r)
hand(g, a, [r])
need(lambda: r.fetch(g, m) == photo)
air.split([a])
c = correct(g, a, m, "The bridge is NOT sound")
need(lambda: a.state(g, c) == "sent")
r.add(g, s)
h = hand(g, r, [s])
air.heal()
need(lambda: r.has(c))
plan = r.get(f"{G}/messages/{h}/remainder")["handover"]
assert plan["messages"] == [c]
h2 = hand(g, r, [s], **({} if CONTROL else {"remainder_of": h, "messages": None, "since_unix_s": plan["since_unix_s"]}))
time.sleep(10)
for it in (h, h2):
    say(
        [
            (q["message"]["content"]["text"], q["is_outdated"], [list(e) for e in q["message"].get("extensions", [])])
            for q in s.get(f"{G}/messages/{it}/quotes")["quotes"]
        ]
    )
say("Relief:", r.file_state(g, c), "Next:", s.file_state(g, c))
verdict(unless(s.fetch(g, c, 10) == photo, "the correction has no photo at Next"))
