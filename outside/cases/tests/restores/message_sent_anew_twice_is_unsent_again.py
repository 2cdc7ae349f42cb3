"""I502. Ana's message becomes unsent, and she backs up. It is sent anew, becomes unsent again, and is sent anew once
more. After her restore it must not be offered as unsent. Control: it goes out when it is first sent anew."""

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, dee = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Dee")]
g = ben.found("Ops", ana, cy, dee)


def anew(message):
    return ana.post(f"/v1/groups/{g}/unsent/{message}")["id"]


def unsent(write):
    air.split([ana])
    ana.restart()
    message = write()
    ben.remove(g, ana)
    need(lambda: not cy.lists(g, ana) and not dee.lists(g, ana))
    air.heal()
    need(lambda: ana.state(g, message) == "unsent", 40)
    ben.add(g, ana)
    need(lambda: ana.is_in(g))
    return message


first = unsent(lambda: ana.send(g, "Send one truck"))
ana.stop(), ana.back_up(), ana.start()
last = anew(first if CONTROL else unsent(lambda: anew(first)))
need(lambda: ana.state(g, last) == "saved", 40)
ana.stop(), ana.restore(), ana.start()
need(lambda: ana.has(last), 40)
verdict(unless(until(lambda: first not in ana.view(g)["unsent"], 10), "a message that went out is offered as unsent"))
