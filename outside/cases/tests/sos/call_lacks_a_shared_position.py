"""I1134. Someone who is on the group's map calls for help. The SOS must be at that place.
Control: the position is given just after the call."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import at, calls, people, team, where

ana, ben = people("Ana", "Ben")
g = team("River", ana, ben)
ana.do("map", "share", "River")
if not CONTROL:
    ana.call("PUT", "/v1/location", at(29))
    need(lambda: ben.get(f"/v1/groups/{g}/map")["members"])
sos = ana.post("/v1/sos", {})["id"]
if CONTROL:
    ana.call("PUT", "/v1/location", at(29))
need(lambda: sos in calls(ben))
verdict(unless(until(lambda: where(ben, sos) == 29), "the SOS has no position"))
