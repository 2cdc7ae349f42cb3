"""I22. A corrects a file's caption, and hands that correction to a relief, so only the sharer vouches for the file.
After one more correction the relief's node must still say so. Control: the signed original is handed over."""

from harness.case import CONTROL, need, unless, verdict
from harness.handover import correct, hand
from harness.node import Node

a, x, relief = [Node(n) for n in ("A", "X", "Relief")]
g = a.found("Ops", x)
m = a.send_file(g, "plan.pdf", b"PLAN", "Plna")
if not CONTROL:
    m = correct(g, a, m, "Plan")
need(lambda: x.has(m))
a.add(g, relief)
hand(g, a, [relief])
m = correct(g, a, m, "The plan")
need(lambda: relief.has(m) and x.has(m) and relief.fetch(g, m) == b"PLAN", 120)
said = [it.get(f"/v1/groups/{g}/messages/{m}/file").get("is_sharers_word", False) for it in (relief, x)]
verdict(unless(said == [not CONTROL, False], f"the relief and a member say {said} of the sharer's word"))
