"""I1140. Ben has lost a disk, and one member is off, so his response waits for a tap. The command line must say so.
Control: that member is on."""

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.sos import calls, people, ringing, team

ana, ben, cy = people("Ana", "Ben", "Cy")
g = team("River", ana, ben, cy)
if not CONTROL:
    cy.stop()
ben.stop()
ben.wipe()
ben.start()
need(lambda: ben.is_in(g))
ben.post(f"/v1/groups/{g}/accept")
sos = ana.post("/v1/sos", {})["id"]
need(lambda: ringing(ben))
said = [show(ben.cli("sos", "respond", "Ana")).stdout, show(ben.cli("sos")).stdout]
is_right = all("waits" in it for it in said) or until(lambda: ben.id in calls(ana)[sos]["responders"], 60)
verdict(unless(is_right, "the caller has not been told, and Ben is not told that his response waits"))
