"""B3. Ana has an order and 55 photos for each of three groups (41 MB), and leaves them in an empty box. Ben must get
every order from there. Control: 20 photos each."""

import os
import time

from harness.case import CONTROL, need, ok, show, verdict
from harness.office import organisation

ana, ben, box = organisation([("Ana", False, "A;B;C"), ("Ben", False, "A;B;C"), ("Box", False, "")])
box.do("mail", "carry", "on")
ben.do("mail", "use", box.card())
time.sleep(3)
ben.stop()
for name in "ABC":
    g = ana.view(name)["id"]
    ana.send(g, f"Order for {name}")
    for _ in range(20 if CONTROL else 55):
        last = ana.send_file(g, "photo", os.urandom(250_000))
    need(lambda: ana.state(g, last) == "sent")
ana.do("mail", "use", box.card())
for _ in range(3):
    show(ana.cli("mail", "exchange"))
ana.stop()
show(box.cli("mail"))
ben.start()
ok(show(ben.cli("mail", "exchange")))
verdict([f"the box has no text of group {it}" for it in "ABC" if not ben.comes_to_read(f"Order for {it}", 35)])
