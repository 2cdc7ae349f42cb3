"""I1133. Ana calls in River and Boats, is removed from Boats, and deletes it. River closes the call. She is added to
Boats again, where it must then close too. Control: she has kept the group."""

from harness.case import CONTROL, need, until, verdict
from harness.sos import calls, people, ringing, team

ana, ben, cy, di, ed = people("Ana", "Ben", "Cy", "Di", "Ed")
river, boats = team("River", ben, ana, cy), team("Boats", di, ana, ed)
sos = ana.post("/v1/sos", {})["id"]
need(lambda: sos in calls(ben) and sos in calls(di) and sos in calls(ed))
di.remove(boats, ana)
need(lambda: ana.standing(boats) == "out")
if not CONTROL:
    ana.call("DELETE", f"/v1/groups/{boats}")
ben.call("DELETE", f"/v1/sos/{sos}")
need(lambda: sos not in calls(ana))
di.add(boats, ana)
until(lambda: sos not in calls(ed), 75)
verdict([f"the closed call rings {it}" for it in (ed, ana) if sos in ringing(it)])
