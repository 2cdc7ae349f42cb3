"""Q1. A, B and X have a saved text and file. K joins. X's device is revoked, and its replacement is on offer. A and B
end their shift: they leave and delete the group. K confirms the replacement, which must get both. Control: A and B
only leave."""

import os
import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.office import confirm, organisation, replace

rows = [("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops"), ("K", False, "")]
o, a, b, x, k = organisation(rows)
g = a.view("Ops")["id"]
data = os.urandom(20000)
need(lambda: len(a.view(g)["epoch"]["roster"]) == 3)
t, f = a.send(g, "List of the missing"), a.send_file(g, "plan", data)
need(lambda: a.state(g, t) == a.state(g, f) == "saved")
a.add(g, k)
x.kill()
o.post("/v1/organisation/revocations", {"person": x.id, "age_s": 0})
new = replace(o, x)
need(lambda: all(it.view(g)["replacements"] for it in (a, b, k)))
for it in (a, b):
    it.post(f"/v1/groups/{g}/leave")
    need(lambda: it.standing(g) == "out")
    time.sleep(2)
    if not CONTROL:
        it.call("DELETE", f"/v1/groups/{g}")
until(lambda: a.of("deleted") and b.of("deleted"), 20)
say("erased", [bool(it.of("deleted")) for it in (a, b)])
confirm(k, g, new)
verdict(
    unless(until(lambda: t in new.ids(), 40), "the text is lost")
    + unless(new.fetch(g, f, 20) == data, "the file is lost")
)
