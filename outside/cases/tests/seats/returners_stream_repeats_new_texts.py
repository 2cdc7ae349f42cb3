"""I10. C leaves and deletes a group, and a late text comes while that is hidden. C is invited again, and A writes at
once. C's stream must give each message once. One slow sync at C widens the race. Control: no late text."""

import collections
import http.client
import json
import threading
import time

from harness.air import Air
from harness.case import CONTROL, need, verdict
from harness.node import Node

air = Air()
a, b, c = [Node(it, air, shim=it == "C") for it in "ABC"]
other = a.found("Colleagues", c)
shown = collections.Counter()


def follow():
    link = http.client.HTTPConnection(c.api["url"].removeprefix("http://"))
    link.request("GET", "/v1/events/stream?after=0", headers={"Authorization": "Bearer " + c.api["token"]})
    for line in link.getresponse():
        if line.startswith(b"data:") and "shown" in (what := json.loads(line[5:])["what"]):
            shown[what["shown"]["content"]["text"]] += 1


threading.Thread(target=follow, daemon=True).start()
groups = [a.found(f"Ops {n}", b, c) for n in range(3)]
for g in groups:
    m = a.send(g, "hello " + g)
    need(lambda: a.state(g, m) == "saved")
air.split([b])
for g in groups:
    c.post(f"/v1/groups/{g}/leave")
    need(lambda: not a.lists(g, c))
    c.call("DELETE", f"/v1/groups/{g}")
    if not CONTROL:
        b.send(g, "late " + g)
air.heal()
need(lambda: not any(b.lists(g, c) for g in groups))
time.sleep(15)
card = c.card()
for g in groups:
    c.dial("hang", 1)
    a.send(other, "talk " + g)
    time.sleep(0.3)
    a.post(f"/v1/groups/{g}/members", {"cards": [card]})
    a.send(g, "welcome back " + g)
    time.sleep(1.5)
    c.dial("hang", 0)
    time.sleep(2)
need(lambda: all(shown["welcome back " + g] for g in groups))
time.sleep(3)
verdict([f"the stream showed {text[:20]!r} {count} times" for text, count in shown.items() if count > 1])
