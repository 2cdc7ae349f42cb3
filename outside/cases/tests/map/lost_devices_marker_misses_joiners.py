"""I11. Ana marks a hazard. Later her device is lost and replaced. Dee joins, and is handed the marker, which every
member's map has. So must hers. Control: nothing is lost."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand, quotes
from harness.office import confirm, organisation, replace

POS = {"lat_e7": 297600000, "lon_e7": -953700000}

base, ana, ben, cy, dee = organisation(
    [(it, it == "Base", "Ops" * (it != "Dee")) for it in ("Base", "Ana", "Ben", "Cy", "Dee")]
)
g = base.view("Ops")["id"]
m = ana.send(g, "Gas leak", position=POS, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: ana.state(g, m) == "saved")
time.sleep(10)
if not CONTROL:
    ana.kill()
    base.do("lost", "Ana", "--since", "1s")
    need(lambda: not ben.lists(g, ana))
    ana = replace(base, ana)
    confirm(ben, g, ana)
need(lambda: all(it.markers(g) for it in (ana, ben, cy)))
ben.add(g, dee)
say("quoted:", quotes(g, dee, hand(g, ben, [dee])))
verdict(unless(until(lambda: dee.markers(g), 20), "Dee's map is empty"))
