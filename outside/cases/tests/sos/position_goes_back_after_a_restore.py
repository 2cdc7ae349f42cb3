"""I1133. Ana's position has followed her SOS. Her backup is put back out of reach, and she types where she is now.
All must come to show that. Control: a restart in the place of the restore."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import at, is_ready, people, team, where

air = Air()
ana, ben, cy = people("Ana", "Ben", "Cy", air=air)
g = team("River", ben, ana, cy)
sos = ana.post("/v1/sos", {"location": at(1)})["id"]
need(lambda: where(ben, sos) == 1)
ana.stop()
ana.back_up()
ana.start()
need(lambda: is_ready(ana, g))
for north in (2, 3, 4):
    ana.call("PUT", f"/v1/sos/{sos}/location", at(north))
    need(lambda: where(ben, sos) == where(cy, sos) == north)
ana.stop()
if not CONTROL:
    ana.restore()
air.split([ana])
ana.start()
ana.call("PUT", f"/v1/sos/{sos}/location", at(50))
air.heal()
need(lambda: is_ready(ana, g))
last = ana.send(g, "Over")
need(lambda: ben.has(last) and cy.has(last))
is_right = until(lambda: all(where(it, sos) == 50 for it in (ana, ben, cy)), 90)
verdict(unless(is_right, "she is shown at an older position"))
