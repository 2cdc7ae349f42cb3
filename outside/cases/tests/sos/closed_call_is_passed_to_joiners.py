"""I1143. Ana calls in River and Hill, and her phone dies. Cy closes the call in River. Ben, who is in both, adds Jo to
Hill, and later deletes River. Nobody may ring for a call that he shows as closed. Control: Ben closes it himself."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import at, calls, people, ringing, team

ana, ben, cy, jo = people("Ana", "Ben", "Cy", "Jo")
river, hill = team("River", cy, ana, ben), team("Hill", ben, ana)
sos = ana.post("/v1/sos", {"location": at(1)})["id"]
need(lambda: sos in calls(cy) and len(calls(ben).get(sos, {}).get("groups", [])) == 2)
ana.kill()
(ben if CONTROL else cy).call("DELETE", f"/v1/sos/{sos}")
need(lambda: not calls(ben))
time.sleep(3)
ben.add(hill, jo)
faults = unless(not until(lambda: ringing(jo), 15), "Ben's node has rung Jo for a call that it shows as closed")
ben.post(f"/v1/groups/{river}/leave")
need(lambda: not ben.is_in(river))
ben.call("DELETE", f"/v1/groups/{river}")
verdict(faults + unless(not until(lambda: ringing(ben), 10), "the call rings at Ben's once he has deleted River"))
