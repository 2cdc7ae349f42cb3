"""I1139. A relief joins while an SOS is open, and is rung. Its log, `read` and export must have the call and its place.
Control: it joins just before the call."""

from harness.case import CONTROL, need, until, verdict
from harness.sos import at, people, ringing, team, where

ana, ben, relief = people("Ana", "Ben", "Relief")
g = team("River", ana, ben, *[relief] * CONTROL)
sos = ana.post("/v1/sos", {"location": at(29)})["id"]
need(lambda: ringing(ben))
if not CONTROL:
    ben.add(g, relief)
need(lambda: where(relief, sos))


def lacking():
    export = relief.get(f"/v1/app/conversations/{g}/export?format=csv").decode()
    records = {"log": relief.do("log"), "`read`": relief.do("read"), "export": export}
    return [name for name, text in records.items() if "calls for help" not in text or "29.0" not in text]


until(lambda: not lacking())
verdict([f"the relief's {name} lacks the call, or its place" for name in lacking()])
