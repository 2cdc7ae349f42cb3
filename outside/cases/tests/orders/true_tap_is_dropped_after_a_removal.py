"""I304. Tom acknowledges Ana's order while they are apart, and is then removed for cause by Ben, whom neither hears.
The tap reaches Ana, and then the removal does. It was made by a member, and must stay, as doubted. Control: it reaches
her before Ben removes him, and counts."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, tom = nodes = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Tom")]
g = ben.found("Ops", ana, cy, tom)
order = ana.send(g, "Shut the sluice", acknowledge="mentioned", mentions=[tom.id])
path = f"/v1/groups/{g}/messages/{order}"
need(lambda: all(it.has(order) for it in nodes))


def is_counted(kind="acknowledged"):
    return tom.id in ana.post(f"{path}/roll-call").get(kind, [])


def meet():
    air.split([ana, tom])
    need(is_counted)


air.split([ana], [tom])
tom.post(f"{path}/acknowledge")
if CONTROL:
    meet()
time.sleep(4)
ben.call("DELETE", f"/v1/groups/{g}/members/{tom.id}?for_cause=true")
time.sleep(4)
meet()
air.heal()
need(lambda: not ana.lists(g, tom))
until(lambda: not is_counted(), 10)
is_kept = is_counted("acknowledged" if CONTROL else "doubted")
verdict(unless(is_kept, "an acknowledgement from before the removal is dropped"))
