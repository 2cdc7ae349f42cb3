"""I272. Five texts, each with another time to keep, are handed to Relief. The one that is kept for an hour must outlast
the one that is kept for 60 s. Control: there are four."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import hand
from harness.node import Node

a, b, relief = [Node(it) for it in ["A", "B", "Relief"]]
g = a.found("Ops", b)
texts = {}
for keep_s in [60, 3600, 7200, *([] if CONTROL else [86400]), None]:
    a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": keep_s})
    texts[keep_s] = a.send(g, f"kept for {keep_s}")
    need(lambda: b.has(texts[keep_s]))


def is_handed(keep_s):
    return relief.ask("GET", f"/v1/app/conversations/{g}/shared/{texts[keep_s]}")[0] == 200


a.add(g, relief)
hand(g, a, [relief])
need(lambda: all(map(is_handed, texts)))
assert until(lambda: not is_handed(60), 240, 1)
verdict(unless(is_handed(3600), "the text that is kept for an hour has gone"))
