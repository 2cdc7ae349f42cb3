"""I1133. Ana has an SOS open, loses her disk, and gets the call back. A group that she then joins must get it.
Control: a restart in the place of the lost disk."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import calls, is_ready, people, ringing, team

ana, ben, cy, di = people("Ana", "Ben", "Cy", "Di")
river, boats = team("River", ben, ana, cy), di.found("Boats")
sos = ana.post("/v1/sos", {})["id"]
need(lambda: sos in calls(ben) and sos in calls(cy))
ana.stop()
if not CONTROL:
    ana.wipe()
ana.start()
need(lambda: ana.is_in(river))
ana.post(f"/v1/groups/{river}/accept")
need(lambda: is_ready(ana, river) and calls(ana).get(sos, {}).get("progress"))
di.add(boats, ana)
verdict(unless(until(lambda: sos in ringing(di), 75), "Boats has not got Ana's open SOS"))
