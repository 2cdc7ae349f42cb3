"""I1142. Ana calls in River under 0.4.0, while Ben, its only other member, is off. She upgrades. A rescuer puts her in
a new group, which must get her open SOS. Control: the call is raised under this program, which she restarts."""

import time

from harness.case import CONTROL, PROGRAM, need, released, unless, until, verdict
from harness.node import Node
from harness.sos import at, people, ringing, team

ana, ben = people("Ana", "Ben", program=PROGRAM if CONTROL else released("0.4.0"))
team("River", ben, ana)
ben.stop()
sos = ana.post("/v1/sos", {"location": at(1)})["id"]
time.sleep(3)
ana.stop()
ana.start(PROGRAM)
ed = Node("Ed")
hello = ana.send(ed.found("Rescue", ana), "Hello")
need(lambda: ed.has(hello))
verdict(unless(until(lambda: sos in ringing(ed), 90), "Ana's open SOS does not reach the group that she has joined"))
