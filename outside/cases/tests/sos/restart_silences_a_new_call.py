"""I1141. Cy's phone is off, and Ben's folder is put back from a backup. Only then Ana calls, and Ben rings. His node
restarts, and must still ring. Control: Cy's phone stays on."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import is_ready, people, ringing, team

ana, ben, cy = people("Ana", "Ben", "Cy")
g = team("River", ben, cy)
ben.send(g, "Before Ana")
ben.add(g, ana)
need(lambda: is_ready(ana, g))
last = ben.send(g, "Welcome")
need(lambda: ana.has(last) and cy.has(last))
if not CONTROL:
    cy.stop()
ben.stop()
ben.back_up()
ben.restore()
ben.start()
sos = ana.post("/v1/sos", {})["id"]
need(lambda: sos in ringing(ben))
time.sleep(3)
ben.restart()
verdict(unless(until(lambda: sos in ringing(ben), 45), "an open SOS rings no more after a plain restart"))
