"""U3. A box loads Cy's stick with one order, then five daily sticks of Ana's with the same 450 photos of another
group. "A full box drops files before messages", so Ben must get the order there. Control: four sticks."""

import os
import time

from harness.case import CONTROL, need, ok, show, unless, verdict
from harness.node import Node, stick

ana, dan, ben, cy, box = [Node(it, flags=["--files-mb", "4000"]) for it in ("Ana", "Dan", "Ben", "Cy", "Box")]
photos, river = ana.found("Photos", dan), cy.found("River", ben)
box.do("mail", "carry", "on")
ben.do("mail", "use", box.card())
time.sleep(3)
ben.stop(), dan.stop()
order = cy.send(river, "Evacuate", acknowledge="everyone")
need(lambda: cy.state(river, order) == "sent")
stick(cy, box)
cy.stop()
for _ in range(450):
    last = ana.send_file(photos, "photo", os.urandom(250_000))
need(lambda: ana.state(photos, last) == "sent")
for _ in range(4 if CONTROL else 5):
    stick(ana, box)
show(box.cli("mail"))
ben.start()
ok(show(ben.cli("mail", "exchange")))
verdict(unless(ben.comes_to_read("Evacuate", 25), "the box has dropped the order, and kept 500 MB of photos"))
