"""U8. One bit in the first line of a stick is damaged. All that is sound must be taken. Control: a bit of its last
bundle."""

import time

from harness.air import Air
from harness.case import CONTROL, ROOT, need, show, unless, verdict
from harness.node import Node

air = Air()
ana, ben = Node("Ana", air), Node("Ben", air)
g = ana.found("River", ben)
time.sleep(2)
air.split([ana])
m = ana.send(g, "Evacuate")
need(lambda: ana.state(g, m) == "sent")
mail = bytearray(ana.post("/v1/mail/write"))
mail[-60 if CONTROL else 3] ^= 1
(ROOT / "north.mail").write_bytes(mail)
show(ben.cli("mail", "load", "north.mail"))
verdict(unless(ben.comes_to_read("Evacuate", 5), "every bundle is sound, and none is taken"))
