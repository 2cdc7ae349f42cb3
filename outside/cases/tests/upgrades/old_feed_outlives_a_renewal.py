"""I345. A feed for ATAK of 0.2.0 is left running while its node is upgraded. After `--renew`, the old package must
read no more. Control: the feed is this program's."""

from harness import atak
from harness.case import CONTROL, PROGRAM, need, released, unless, verdict
from harness.node import Node

old = PROGRAM if CONTROL else released("0.2.0")
ana, ben = nodes = [Node(it, program=old) for it in ("Ana", "Ben")]
group = ana.found("River", ben)
atak.PROGRAM = old
stolen_tablet = atak.Feed(ben, "River").connect()
for it in nodes:
    it.stop()
    it.start(PROGRAM)
atak.PROGRAM = PROGRAM
atak.Feed(ben, "River", "--renew")
ana.do("map", "mark", "River", "29.75,-95.36", "After the renewal")
need(lambda: ben.markers(group))
stolen_tablet.read(8)
verdict(unless("After the renewal" not in stolen_tablet.names(), "the old package reads a marker from after --renew"))
