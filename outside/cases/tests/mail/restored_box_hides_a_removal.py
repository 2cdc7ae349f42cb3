"""I481. While Ana is out of reach, Ben removes Lou and leaves that in the box. The box is put back from a fresh copy of
its folder. Ana comes, exchanges mail with success, and writes. Lou must not read that. Control: the box is only
restarted."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import Node, agree
from harness.office import organisation

air = Air()
base, box = organisation([("Base", True, ""), ("Box", False, "")])
ana, ben, lou = team = [Node(it, air) for it in ("Ana", "Ben", "Lou")]
for it in team:
    made = base.post("/v1/organisation/certificates", {"card": it.card(), "name": it.name})
    it.call("PUT", "/v1/organisation", {"enrolment": made["enrolment"]})
base.stop()
box.flags += ["--advertise", air.place(box)]
box.restart()
box.do("mail", "carry", "on")
g = ben.found("Team", ana, lou)
need(lambda: agree(g, team))
for it in team:
    it.do("mail", "use", box.card()), it.do("mail", "exchange")
time.sleep(4)
air.split([ana], [lou])
ben.remove(g, lou)
need(lambda: not ben.lists(g, lou))
ben.send(g, "Lou is out")
time.sleep(3)
ben.do("mail", "exchange")
ben.stop(), box.stop(), box.back_up()
if not CONTROL:
    box.restore()
box.start()
air.split([lou])
time.sleep(3)
show(ana.cli("mail", "exchange"))
time.sleep(3)
say("Ana has", ana.members(g), ana.texts())
ana.send(g, "secret")
time.sleep(3)
show(ana.cli("mail", "exchange"))
air.split([ana])
time.sleep(2)
show(lou.cli("mail", "exchange"))
verdict(unless(not lou.comes_to_read("secret", 8), "Lou reads what was written after his removal lay in the box"))
