"""I73. A stolen phone, cut off with Ben, is reported lost. The thief pins a brief, and Ben adds a relief. After the
heal all must have the true brief. Control: Ben adds the relief after the heal."""

import time

from harness.air import Air
from harness.case import CONTROL, need, until, verdict
from harness.node import Node, agree

air = Air()
ana, cy, ben, thief, relief = [Node(it, air) for it in ("Ana", "Cy", "Ben", "Stolen", "Relief")]
g, rest = ana.found("Ops", cy, ben, thief), [ana, cy, ben, relief]
ana.pin(g, "True")
need(lambda: all(it.brief(g) for it in (cy, ben, thief)))
air.split([ben, thief, relief])
ana.post(f"/v1/people/{thief.id}/lost")
need(lambda: agree(g, [ana, cy]) and not cy.lists(g, thief))
fake = thief.pin(g, "Fake")
need(lambda: ben.has(fake))
thief.kill()
if CONTROL:
    air.heal()
    need(lambda: agree(g, [ana, cy, ben]))
ben.add(g, relief)
need(lambda: relief.brief(g))
air.heal()
need(lambda: agree(g, rest) and ana.has(fake))
time.sleep(25)
until(lambda: all(it.brief(g) == ["True"] for it in rest), 275)
verdict([f"{it}'s brief is {it.brief(g)}" for it in rest if it.brief(g) != ["True"]])
