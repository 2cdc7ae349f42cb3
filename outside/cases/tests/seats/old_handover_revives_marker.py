"""J7. On 0.2.0, "Safe crossing" is taken off the map, and a relief is given a handover. After the upgrade the relief
opens it. The marker must not be on her map. Control: all on the new program."""

import time

from harness.case import CONTROL, PROGRAM, need, released, say, unless, until, verdict
from harness.node import Node

old = PROGRAM if CONTROL else released("0.2.0")
nodes = base, boat, relief = [Node(it, program=old) for it in ("Base", "Boat", "Relief")]
g = base.found("River", boat)
crossing = base.do("map", "mark", g, "29.75,-95.36", "Safe crossing")
need(lambda: boat.markers(g))
boat.do("map", "unmark", g, crossing)
need(lambda: not base.markers(g))
base.add(g, relief)
base.send(g, "welcome")
boat.send(g, "hello")
done = base.cli("hand-over", g, "Relief", "--hours", "8")
handover = done.stdout.strip()
say(handover, done.stderr)
assert CONTROL or handover
if handover:
    need(lambda: relief.has(handover))
    relief.do("shared", g, handover)
for it in nodes:
    it.stop()
    it.start(PROGRAM)
time.sleep(10)
if handover:
    say(relief.do("shared", g, handover))
until(lambda: not relief.markers(g), 40, 1)
verdict(unless(not relief.markers(g), f"maps: { {it: it.markers(g) for it in nodes} }"))
