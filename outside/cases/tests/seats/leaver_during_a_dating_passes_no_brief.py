"""I480. Ben has pinned the brief in his own camp. He hears that Ana, who is off by now, has reported a phone lost,
whose thief has since answered his order. Cy goes off too. Ben adds his relief, and leaves. The relief must get the
brief. Control: the thief writes only text, so that the removal is not dated."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node, agree

air = Air()
ana, ben, cy, thief, relief = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Stolen", "Relief")]
g = ana.found("Ops", ben, cy, thief)
need(lambda: agree(g, [ana, ben, cy, thief]))
air.split([ben, thief, relief])
ben.pin(g, "true brief")
order = ben.send(g, "Shut the sluice", acknowledge="everyone")
need(lambda: thief.has(order))
ana.post(f"/v1/people/{thief.id}/lost")
need(lambda: agree(g, [ana, cy]) and not cy.lists(g, thief))
time.sleep(4)
last = thief.send(g, "no", extensions=[] if CONTROL else [{"answer": {"of": order, "can": False}}])
need(lambda: ben.has(last))
thief.kill(), ana.stop()
air.heal()
need(lambda: not ben.lists(g, thief))
cy.stop()
ben.add(g, relief)
time.sleep(1)
ben.post(f"/v1/groups/{g}/leave")
until(lambda: relief.brief(g), 300)
say(relief.brief(g))
verdict(unless(relief.brief(g) == ["true brief"], "the relief has no brief"))
