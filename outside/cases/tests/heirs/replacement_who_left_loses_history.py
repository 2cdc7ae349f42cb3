"""Q9. X's replacement has its history, reads one more message, and leaves. It then loses its disk. It must get both
back, in turn, as any former member does. Control: X was never replaced."""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.office import confirm, organisation, replace

o, a, b, x = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("X", False, "Ops")])
g = a.view("Ops")["id"]
old = a.send(g, "Before")
need(lambda: a.state(g, old) == "saved")
if not CONTROL:
    x.kill()
    o.post("/v1/organisation/revocations", {"person": x.id, "age_s": 0})
    confirm(a, g, x := replace(o, x))
new = a.send(g, "After")
need(lambda: {old, new} <= x.ids("shown") and a.state(g, new) == "saved")
x.post(f"/v1/groups/{g}/leave")
need(lambda: not a.lists(g, x))
time.sleep(3)
x.kill()
x.wipe()
x.start()
need(lambda: new in x.ids(), 120)
is_right = until(lambda: {old, new} <= x.ids("shown"), 40)
say("shown", x.texts("shown"), "ahead", x.texts("ahead"))
verdict(unless(is_right, "its history does not come back"))
