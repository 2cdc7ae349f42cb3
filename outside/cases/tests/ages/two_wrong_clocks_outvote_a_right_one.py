"""I940. Ana's and Ben's clocks are right, Cy's is three hours fast, and Di's three hours slow.
Ana must be warned of those two, and not be told that her own is wrong. Control: Di's is right."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

ana, ben, cy, di = Node("Ana"), Node("Ben"), Node("Cy", shim=True), Node("Di", shim=True)
cy.set_clock(10_800)
di.set_clock(0 if CONTROL else -10_800)
ana.found("River", ben, cy, di)


def named():
    return sorted(it["who"]["name"] for it in ana.get("/v1/warnings")["wrong_clocks"])


need(lambda: named() or ana.get("/v1/warnings")["clock_ahead_s"])
is_right = until(lambda: named() == (["Cy"] if CONTROL else ["Cy", "Di"]), 180 if CONTROL else 20)
verdict(unless(is_right, f"Ana is told {ana.get('/v1/warnings')}"))
