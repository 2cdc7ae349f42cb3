"""I950, I951. North upgrades to 0.4.0 first, and South loads its stick on 0.3.0, which can't open the texts and knows
no SOS or call-off. Cy upgrades straight to this program, and Dee by way of 0.4.0. With no link, both must then show
and heed it all, once. And 0.3.0 must refuse this program's stick. Control: South loads North's stick after its
upgrade."""

import os

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, unless, until, verdict
from harness.node import Node

air, photo = Air(), os.urandom(20_000)
ana, ben, cy, dee = everyone = [Node(name, air, program=released("0.3.0")) for name in ("Ana", "Ben", "Cy", "Dee")]
g = ana.found("River", ben, cy, dee)
ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [ana.id]})
called_off = ben.send(g, "Open the sluice", acknowledge="everyone")
need(lambda: all(it.has(called_off) and it.epoch(g) == ana.epoch(g) for it in everyone))
air.split([cy, dee])


def upgrade(program, *nodes):
    for node in nodes:
        node.stop()
        node.start(program)


upgrade(released("0.4.0"), ana, ben)
texts = ["The bridge is out, take the north road", "Leave the school by noon", "This is where the bridge was"]
ana.send(g, texts[0])
order = ana.send(g, texts[1], acknowledge="everyone", urgent=True)
file = ana.send_file(g, "breach.jpg", photo, texts[2])
ana.do("cancel", "River", called_off)
ana.post("/v1/sos", {})
need(lambda: ben.get("/v1/sos") and ben.has(file))
ana.do("mail", "write", "north.mail")
upgrade(PROGRAM, ana, ben)
ana.do("mail", "write", "later.mail")

refusal = cy.cli("mail", "load", "later.mail")
faults = unless("another version" in refusal.stderr, f"0.3.0 takes a later stick: {refusal.stdout}")
for node in () if CONTROL else (cy, dee):
    node.do("mail", "load", "north.mail")
    need(lambda node=node: ana.id in node.of("unreadable"))
upgrade(released("0.4.0"), dee)
upgrade(PROGRAM, cy, dee)
for node in (cy, dee) if CONTROL else ():
    node.do("mail", "load", "north.mail")
    need(lambda node=node: node.get("/v1/sos") and node.has(file))

for node in (cy, dee):
    node.restart()
    faults += unless([it for it in node.texts() if it in texts] == texts, f"{node} shows {node.texts()}")
    faults += unless(not node.of("unreadable"), f"{node} accuses Ana")
    faults += unless(node.get("/v1/sos"), f"{node} has no SOS")
    orders = [it["id"] for it in node.get("/v1/orders")]
    faults += unless(order in orders, f"{node} lacks the order")
    faults += unless(called_off not in orders, f"{node} still has the order that was called off")
if not faults:
    air.heal()
    cy.do("acknowledge", g, order)
    roll_call = f"/v1/groups/{g}/messages/{order}/roll-call"
    faults += unless(until(lambda: cy.id in ana.get(roll_call)["acknowledged"], 120), "Cy's answer has not come")
    faults += unless(dee.fetch(g, file, 120) == photo, "the file has not come")
verdict(faults)
