"""O5. A tablet with the ATAK package is lost, and shut out with --renew. The folder is then restored from a backup,
and the feed is started as on any day: the lost package reads the map again. Control: the backup is made after
--renew."""

from harness.atak import Feed
from harness.case import CONTROL, until, verdict
from harness.node import Node

ana = Node("Ana")
ana.found("River")
ana.do("map", "mark", "River", "29.75,-95.36", "Fuel store")
first = Feed(ana, "River")


def lost_tablet_reads(feed):
    try:
        return until(feed.connect(first.keys).names, 5)
    except OSError:
        return []
    finally:
        feed.stop()


def back_up():
    ana.stop()
    ana.back_up()
    ana.start()


assert lost_tablet_reads(first) == ["Fuel store"]
if not CONTROL:
    back_up()
assert not lost_tablet_reads(Feed(ana, "River", "--renew"))
if CONTROL:
    back_up()
ana.stop()
ana.restore()
ana.start()
verdict([f"the package that was shut out reads {it!r}" for it in lost_tablet_reads(Feed(ana, "River"))])
