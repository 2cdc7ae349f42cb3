"""I1134. A caller gives a wrong position, and at once the right one. All must get that, and the log too.
Control: the second is typed for the SOS itself."""

from harness.case import CONTROL, unless, until, verdict
from harness.sos import at, people, team, where

ana, ben = people("Ana", "Ben")
team("River", ana, ben)
sos = ana.post("/v1/sos", {"location": at(29)})["id"]
ana.call("PUT", f"/v1/sos/{sos}/location" if CONTROL else "/v1/location", at(31))
has_come = until(lambda: where(ben, sos) == 31, 120, 1)
verdict(
    unless(has_come, "the SOS is still at the first position")
    + unless(until(lambda: "31.00000" in ben.do("log")), "the log lacks the second")
)
