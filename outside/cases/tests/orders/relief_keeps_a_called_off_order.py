"""I1145. Bram has corrected his order once. Across a split Ana calls it off, while Bram corrects it again, adds Jo and
hands over. After the heal it must not stand at Jo's as confirmed. Control: no second correction."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import correct, hand
from harness.node import agree
from harness.sos import people, team

air = Air()
nodes = ana, bram, chidi, jo = people("Ana", "Bram", "Chidi", "Jo", air=air)
g = team("River", ana, bram, chidi)
ana.do("group", "admins", "River", "Ana", "Bram")
need(lambda: agree(g, [ana, bram, chidi]))
order = bram.send(g, "Enter at 14:00", acknowledge="everyone")
need(lambda: ana.has(order) and chidi.has(order))
order = correct(g, bram, order, "Enter at 14:30")
need(lambda: ana.has(order) and chidi.has(order))
air.split([ana])
off = ana.post(f"/v1/groups/{g}/messages/{order}/call-off", {"text": "Stay out"})["id"]
if not CONTROL:
    correct(g, bram, order, "Enter at 15:00")
bram.add(g, jo)
hand(g, bram, [jo])
air.heal()
need(lambda: bram.has(off) and agree(g, nodes))


def is_right():
    return all(it["cancels"] or it["is_unconfirmed"] for it in jo.get("/v1/orders"))


until(lambda: not jo.get("/v1/orders"), 45, 1)
verdict(unless(is_right(), "the order that all others have as called off stands at the relief's, as confirmed"))
