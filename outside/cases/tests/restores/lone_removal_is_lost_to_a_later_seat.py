"""I482. Boat is Ana and Lou. Ana removes Lou for cause in a split. Lou adds Pal, leaves, and is added again by Pal.
Ana's backup is put back, and she waits to hear Lou. The split heals. Lou must be out, and must not read her.
Control: Lou adds Pal, and keeps his seat."""

import time

from harness.air import Air
from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node

air = Air()
ana, ben, cruz, lou, pal = (Node(it, air) for it in ("Ana", "Ben", "Cruz", "Lou", "Pal"))
ana.found("Ops", ben, cruz)
boat = ana.found("Boat", lou)
time.sleep(3)
ana.stop(), ana.back_up(), ana.start()
time.sleep(5)
air.split([lou, pal])
ana.call("DELETE", f"/v1/groups/{boat}/members/{lou.id}?for_cause=true")
need(lambda: not ana.lists(boat, lou))
lou.add(boat, pal)
if not CONTROL:
    lou.post(f"/v1/groups/{boat}/leave")
    need(lambda: not pal.lists(boat, lou))
    pal.add(boat, lou)
time.sleep(12)
ana.stop(), ana.restore(), ana.start()
need(lambda: ana.view(boat).get("unheard") == [lou.id], 20)
air.heal()
need(lambda: not ana.view(boat)["is_in_doubt"], 60)
ana.send(boat, "secret")
has_read = lou.comes_to_read("secret", 15)
show(ana.cli("group", "show", "Boat"))
faults = unless(not has_read, "Lou, whom Ana has removed for cause, reads her")
verdict(faults + unless(not ana.lists(boat, lou) and not ana.lists(boat, pal), "Lou or his guest has a seat"))
