"""I1134. Sam's disk is down to its reserve. His SOS goes out, and the position that he types must follow.
Control: his disk has room."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import at, calls, people, team, where

ana, sam = people("Ana", "Sam")
team("River", ana, sam)
if not CONTROL:
    sam.flags += ["--reserve-mb", "100000000"]
sam.restart()
sos = sam.post("/v1/sos", {})["id"]
need(lambda: sos in calls(ana))
status, _ = sam.ask("PUT", f"/v1/sos/{sos}/location", at(18))
verdict(unless(until(lambda: where(ana, sos) == 18, 60), f"nobody gets his position, and he is told {status}"))
