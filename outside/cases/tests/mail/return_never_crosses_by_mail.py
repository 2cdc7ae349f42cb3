"""N7. Xan's thief removes the officer Base, and everyone hears. The link then fails. Base revokes Xan and takes back
its seat. Sticks go to and fro. The camps must come to one epoch, and messages cross. Control: the link comes back."""

import time

from harness.air import Air
from harness.case import CONTROL, need, ok, unless, verdict
from harness.node import Node, agree, stick
from harness.office import charter

air = Air()
base, ana, ben, cy, xan = (Node(it, air) for it in ("Base", "Ana", "Ben", "Cy", "Xan"))
ok(charter("create", "Relief"))
enrolment = max(ok(charter("certify", base.card(), "--name", "Base", "--officer")).split(), key=len)
base.call("PUT", "/v1/organisation", {"enrolment": enrolment})
for it in ana, ben, cy, xan:
    made = base.post("/v1/organisation/certificates", {"card": it.card(), "name": it.name})
    it.call("PUT", "/v1/organisation", {"enrolment": made["enrolment"]})
g = ana.found("River", base, ben, cy, xan)
time.sleep(12)
stolen_at = time.monotonic()
time.sleep(3)
xan.remove(g, base)
need(lambda: base.standing(g) == "out")
time.sleep(3)
xan.kill()
air.split([base])
base.post("/v1/organisation/revocations", {"person": xan.id, "age_s": int(time.monotonic() - stolen_at)})
base.post(f"/v1/groups/{g}/returns", {"people": need(lambda: base.view(g)["wronged"])})
time.sleep(3)
if CONTROL:
    air.heal()
    time.sleep(15)


def round_trips(count):
    for _ in range(count):
        for node in base, ana:
            node.ask("DELETE", f"/v1/groups/{g}/unheard")
        stick(base, ana)
        stick(ana, base)
        time.sleep(2)


round_trips(5)
for it in base, ana:
    it.send(g, "Hello")
round_trips(2)
verdict(
    unless(agree(g, [base, ana]), "the camps have two epochs")
    + [f"{it} lacks the other's message" for it in (base, ana) if "Hello" not in it.texts()]
)
