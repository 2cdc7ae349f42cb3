"""I421. Boat is Ana and Lou. Ana backs up, removes Lou, and later adds Lou again. Her backup is put back with
everyone in reach. She has decided nothing else, so her message must go out, and she must not be told that Lou is
"removed, and still in". Control: Ben is in Boat too."""

import time

from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node

ana, ben, cruz, lou = (Node(it) for it in ("Ana", "Ben", "Cruz", "Lou"))
ana.found("Ops", ben, cruz, lou)
boat = ana.found("Boat", lou, *[ben] * CONTROL)
time.sleep(3)
ana.stop(), ana.back_up(), ana.start()
time.sleep(3)
ana.remove(boat, lou)
need(lambda: not lou.is_in(boat))
time.sleep(15)
ana.add(boat, lou)
ana.send(boat, "welcome back")
need(lou.texts)
time.sleep(5)
ana.stop()
ana.restore()
ana.start()
time.sleep(15)
show(ana.cli("send", "Boat", "after the restore"))
has_come = lou.comes_to_read("after the restore", 30)
show(ana.cli("group", "show", "Boat"))
verdict(unless(has_come, "the message waits for an answer about Lou, whom Ana herself added again"))
