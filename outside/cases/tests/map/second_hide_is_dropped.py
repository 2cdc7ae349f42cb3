"""C15. Some of 30 members are off at a `map hide`. Once they are back, the user runs it again, and is told "You come
off the maps of the members in reach". Control: that is the first `hide`."""

import time

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

nodes = [Node(f"Unit {n}") for n in range(30)]
g, me, away = nodes[0].found("River", *nodes[1:]), nodes[7], nodes[10::3]
time.sleep(5)


def showing(some):
    return [it.name for it in some if it.get(f"/v1/groups/{g}/map")["members"]]


me.do("map", "share", g)
me.do("map", "here", "29.76,-95.37")
need(lambda: len(showing(nodes)) == 30)
for it in away:
    it.stop()
if not CONTROL:
    me.do("map", "hide", g)
    until(lambda: not showing([it for it in nodes if it not in away]))
time.sleep(25)
for it in away:
    it.start()
hello = me.send(g, "Radio check")
need(lambda: all(it.has(hello) for it in nodes))
time.sleep(15)
for _ in range(3):
    say(me.do("map", "hide", g))
    until(lambda: not showing(nodes), 12, 1)
verdict([f"these are in reach, and still show the position: {showing(nodes)}"] * bool(showing(nodes)))
