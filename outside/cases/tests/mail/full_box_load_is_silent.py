"""U4. A box has 300 MB free. Sticks with photos fill that, far below its 512 MB. Cy's stick with orders is then
loaded. The box must drop files for it, or say that it has not taken it. Control: the disk has 900 MB."""

import os
import re
import time

from harness.case import CONTROL, need, show, small_disk, unless, until, verdict
from harness.node import Node, stick

disk = small_disk(900 if CONTROL else 300)
ana, dan, ben, cy = [Node(it, flags=["--files-mb", "4000"]) for it in ("Ana", "Dan", "Ben", "Cy")]
box = Node("Box", data=disk / "box")
photos, river = ana.found("Photos", dan), cy.found("River", ben)
box.do("mail", "carry", "on")
ben.do("mail", "use", box.card())
time.sleep(3)
ben.stop(), dan.stop()
for _ in range(200):
    last = ana.send_file(photos, "photo", os.urandom(250_000))
need(lambda: ana.state(photos, last) == "sent")
for _ in range(4):
    stick(ana, box)
    time.sleep(4)
for n in range(1500):
    cy.send(river, f"Report {n} " + "of the water level " * 12)
order = cy.send(river, "Evacuate")
need(lambda: cy.state(river, order) == "sent")
cy.do("mail", "write", "north.mail")
cy.stop()
loaded = show(box.cli("mail", "load", "north.mail"))
show(box.cli("mail"))
is_told = loaded.returncode or re.search("incomplete|room|disk", loaded.stdout + loaded.stderr)
ben.start()
show(ben.cli("mail", "exchange"))
until(lambda: len(set(ben.texts())) == 1501, 20, 1)
verdict(
    unless(
        is_told or len(set(ben.texts())) == 1501,
        f"the load succeeded with no word, and Ben gets {len(set(ben.texts()))} of 1501 messages",
    )
)
