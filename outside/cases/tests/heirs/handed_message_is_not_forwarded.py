"""I161. B is handed a file and an order, which is then cancelled. B must be able to forward the first, and
not the second.
Control: B was in from the start."""

from harness.case import CONTROL, need, show, unless, verdict
from harness.handover import hand
from harness.node import Node

a, x, b, j = [Node(n) for n in "AXBJ"]
g, to = a.found("Ops", *([x, b] if CONTROL else [x])), b.found("Air", j)
plan, order = a.send_file(g, "plan.pdf", b"plan", "Plan"), a.send(g, "Cross")
if not CONTROL:
    a.add(g, b)
    hand(g, a, [b])
end = a.do("withdraw", g, order)
need(lambda: b.has(end))
copy, stale = [show(b.cli("forward", g, it, to)).stdout.strip() for it in (plan, order)]
verdict(
    unless(copy and need(lambda: j.has(copy)) and j.fetch(to, copy) == b"plan", "the file can't be forwarded")
    + unless(not stale, "a cancelled order was forwarded")
)
