"""I323. One text is kept for 60 s, and one for good. Both are handed to Relief, who passes them on to Next.
Both must get both, and later have only the lasting one. Control: expiry stays off, and both stay."""

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node

a, b, relief, following = [Node(it) for it in ["A", "B", "Relief", "Next"]]
g = a.found("Ops", b)
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": None if CONTROL else 60})
short = a.send(g, "door code")
need(lambda: b.has(short))
a.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": None})
lasting = a.send(g, "bridge out")
need(lambda: b.has(lasting))


def handed(node):
    return {it for it in (short, lasting) if node.ask("GET", f"/v1/app/conversations/{g}/shared/{it}")[0] == 200}


for sharer, joiner in [(a, relief), (relief, following)]:
    sharer.add(g, joiner)
    hand(g, sharer, [joiner])
    need(lambda: handed(joiner) == {short, lasting})
if not CONTROL:
    until(lambda: short not in handed(relief) | handed(following), 240, 1)
left = [handed(it) for it in (relief, following)]
say(left)
verdict(
    unless(all(lasting in it for it in left), "the lasting text has gone")
    + unless(all((short in it) == CONTROL for it in left), "the other text has not kept its time")
)
