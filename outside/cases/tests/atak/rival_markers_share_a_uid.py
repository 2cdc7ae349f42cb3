"""I162. A marker is moved twice, and neither correction names the other, so the map has both. So must ATAK's, which
keeps one for each uid. Control: the second names the first."""

from harness.atak import Feed
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

a, b = Node("A"), Node("B")
g = a.found("Ops", b)
m = a.do("map", "mark", g, "29.76,-95.37", "Gas leak")
path = f"/v1/groups/{g}/messages"
first = a.get(f"{path}/{m}/correction")["correction"]
for text in ("North leak", "South leak"):
    draft = a.get(f"{path}/{m}/correction")["correction"] if CONTROL else first
    last = a.post(path, draft | {"text": text})["id"]
need(lambda: b.has(last))
reader = Feed(b, "Ops").connect()
say(labels := sorted(b.markers(g)))
verdict(unless(until(lambda: reader.names() == labels, 10), "ATAK lacks a marker that the map has"))
