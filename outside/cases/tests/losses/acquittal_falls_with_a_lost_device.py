"""I65. As Z4, but Ana and Dee answer that Xan stays. Later Ana's device is lost, and Dee reports that. Then Zoe joins.
Her messages must not wait for a question that was settled before she came. Control: Ana is removed without cause."""

import time

from harness.air import Air
from harness.case import CONTROL, need, show, unless, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia, dee, zoe = [Node(it, air) for it in ("Ana", "Xan", "Ben", "Nia", "Dee", "Zoe")]
g = ana.found("Ops", xan, ben, dee)
G = f"/v1/groups/{g}"
need(lambda: agree(g, [xan, ben, ana, dee]))
air.split([ben, nia])
ana.remove(g, ben)
ben.add(g, nia)
ben.call("DELETE", G + f"/members/{xan.id}?for_cause=true")
need(lambda: ben.get(G + "/updates")[-1]["settled"])
ana.post(G + "/members", {"cards": [nia.card()]})
ben.kill()
time.sleep(2)
air.heal()
need(lambda: all(it.view(g)["questions"] for it in (ana, dee)))
time.sleep(4)
nia.stop()
for it in ana, dee:
    show(it.cli("group", "withdraw", g, xan.id))
    time.sleep(3)
ana.stop()
dee.remove(g, ana) if CONTROL else dee.do("lost", ana.id)
time.sleep(2)
dee.add(g, zoe)
zoe.send(g, "hello")
is_read = dee.comes_to_read("hello", 25)
show(zoe.cli("group", "show", g))
verdict(unless(is_read, f"Zoe's message is held; she is asked about Xan: {xan.id in zoe.view(g)['questions']}"))
