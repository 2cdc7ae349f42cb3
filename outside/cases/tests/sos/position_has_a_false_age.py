"""I1138. Ana's clock is three hours slow. Her SOS's position must not be given as three hours old.
Control: her clock is right."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import at, calls, people, team, where

[ana], (ben, cy) = people("Ana", shim=True), people("Ben", "Cy")
ana.set_clock(0 if CONTROL else -3 * 3600)
team("River", ben, ana, cy)
sos = ana.post("/v1/sos", {})["id"]
ana.call("PUT", "/v1/location", at(10))
need(lambda: where(ben, sos))
is_right = until(lambda: calls(ben)[sos]["located"]["age_s"] < 600)
verdict(unless(is_right, "a position of this minute is given as hours old"))
