"""U7. Ana leaves a photo in a box, and goes off. Ben's node reads the box before he has accepted her group. He
accepts, and exchanges mail. He must get the photo, which lies there. Control: he had accepted before."""

import os
import time

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node, agree

ana, ben, box = Node("Ana"), Node("Ben"), Node("Box")
box.do("mail", "carry", "on")
g = ana.found("River")
ana.post(f"/v1/groups/{g}/members", {"cards": [ben.card()]})
need(lambda: ben.is_in(g) and agree(g, [ana, ben]))
CONTROL and ben.post(f"/v1/groups/{g}/accept")
for it in (ana, ben):
    it.do("mail", "use", box.card())
time.sleep(2)
ben.stop()
m = ana.send_file(g, "plan", os.urandom(50_000), "The plan")
need(lambda: ana.state(g, m) == "sent")
ana.do("mail", "exchange")
ana.stop()
ben.start()
ben.do("mail", "exchange")
need(lambda: ben.has(m), 10)
ben.post(f"/v1/groups/{g}/accept")
ben.file_state(g, m, "POST")
ben.restart()
ben.do("mail", "exchange")
verdict(unless(ben.fetch(g, m, 15), f"the file lies in the box, and is {ben.file_state(g, m)}"))
