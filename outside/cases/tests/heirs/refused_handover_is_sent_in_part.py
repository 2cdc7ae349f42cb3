"""I403. Some hours have one message that expires, and more lasting text than the sharer has room for as a file. The
handover is refused with 409, so nothing may have been sent. Control: no message expires."""

import os
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import quotes
from harness.node import Node

a = Node("A", flags=["--files-mb", "8"])
b, c, r = [Node(it) for it in ["B", "C", "Relief"]]
g = a.found("Ops", b, c)
G = f"/v1/groups/{g}"
for keep_s in [] if CONTROL else [86400, None]:
    a.call("PUT", G + "/keep", {"keep_s": keep_s})
    m = a.send(g, f"keep {keep_s}")
    need(lambda m=m: a.state(g, m) == "saved")
for _ in range(40):
    m = a.send(g, os.urandom(4000).hex())
need(lambda: a.state(g, m) == "saved")
while (
    answer := a.ask(
        "POST", G + "/files", {"name": "f", "bytes": os.urandom(100_000).hex(), "message": {"text": "photo"}}
    )
)[0] == 200:
    pass
say("a further photo:", answer)
a.add(g, r)
time.sleep(5)
answers = []
for _ in range(3):
    answers.append(a.ask("POST", G + "/handovers", {"to": [r.id], "since_unix_s": int(time.time()) - 3600}))
    time.sleep(3)
told = [it["id"] for it in b.of("shown") if any("handover" in e for e in it.get("extensions", []))]
say(answers, "handovers that the group was told of:", len(told), [r.fetch(g, it) and quotes(g, r, it) for it in told])
need(lambda: all(it[0] == 409 for it in answers), 0)
verdict(unless(not told, "a refused handover was sent in part"))
