"""I951. A stick with an SOS and its closing is loaded on 0.3.0, which is then upgraded. The closed call must not
ring. Control: the stick is loaded after the upgrade."""

import time

from harness.air import Air
from harness.case import CONTROL, PROGRAM, need, released, say, unless, verdict
from harness.node import Node
from harness.teams import team

air = Air()
ana, ben, cy = (Node(it, air, program=released("0.3.0")) for it in ("Ana", "Ben", "Cy"))
g = team("River", ana, ben, cy)
air.split([cy])
for node in ana, ben:
    node.stop()
    node.start(released("0.4.0"))
ana.post("/v1/sos", {})
ana.do("sos", "close", need(lambda: ben.get("/v1/sos"))[0]["id"])
need(lambda: not ben.get("/v1/sos"))
ana.do("mail", "write", "n.mail")


def load():
    cy.do("mail", "load", "n.mail")
    need(lambda: len(cy.texts()) == 2)
    cy.get("/v1/app/conversations")


if not CONTROL:
    load()
cy.stop()
cy.start(PROGRAM)
if CONTROL:
    load()
time.sleep(5)
say(cy.get("/v1/sos"), cy.do("alarms"))
verdict(unless(not cy.get("/v1/alarms")["ringing"], "a closed call and its closing ring as urgent messages"))
