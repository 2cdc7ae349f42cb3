"""I970. After a lost disk, over 200 new messages stay above their sender's older ones in the app and the export. Ana
writes while Cy is off. Her disk is lost while Ben is off and Cy is back, so she goes on without Ben. She writes 250
messages, and Ben comes back. In the control she writes 150."""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node
from harness.teams import team

ana, ben, cy = Node("Ana"), Node("Ben"), Node("Cy")
group = team("River", ana, ben, cy)
cy.stop()
old = [f"old {n}" for n in range(400)]
for text in old:
    ana.send(group, text)
need(lambda: len(ben.texts()) == len(old))
ben.stop()
ana.stop()
ana.wipe()
cy.start()
ana.start()
need(lambda: ana.is_in(group))
ana.post(f"/v1/groups/{group}/accept")
time.sleep(5)
ana.call("DELETE", f"/v1/groups/{group}/unheard")
new = [f"new {n}" for n in range(150 if CONTROL else 250)]
for text in new:
    ana.send(group, text)
need(lambda: len(cy.texts()) >= len(new))
say("Ana has", len(ana.ids()), "messages. Ben comes back")
ben.start()
need(lambda: len(ana.ids()) >= len(old + new) and len(set(ben.texts())) == len(set(cy.texts())) == len(old + new))
time.sleep(10)

faults = []
for node in (ana, ben, cy):
    export = node.get(f"/v1/app/conversations/{group}/export").decode()
    texts = [it.strip() for it in export.splitlines() if it.strip().startswith(("old ", "new "))]
    say(node, len(texts), texts[:6], "...", texts[-3:])
    faults += unless(texts == old + new, f"{node}'s conversation and export are not in the order sent")
verdict(faults)
