"""Z4. As J5: the removed Ben's removal of Xan is alleged. Every member answers that Xan stays, and all talk. Later
Zoe joins, and Dee is wiped. Their messages must go out. Control: Ben removes nobody."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, show, until, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia, dee, zoe = [Node(it, air) for it in ("Ana", "Xan", "Ben", "Nia", "Dee", "Zoe")]
g = ana.found("Ops", xan, ben, dee)
G = f"/v1/groups/{g}"
need(lambda: agree(g, [xan, ben, ana, dee]))
air.split([ben, nia])
ana.remove(g, ben)
ben.add(g, nia)
if not CONTROL:
    ben.call("DELETE", G + f"/members/{xan.id}?for_cause=true")
    need(lambda: ben.get(G + "/updates")[-1]["settled"])
ana.post(G + "/members", {"cards": [nia.card()]})
ben.kill()
time.sleep(2)
air.heal()
until(lambda: all(it.view(g)["questions"] or not it.lists(g, xan) for it in (ana, dee)), 25)
time.sleep(4)
nia.stop()
ana.remove(g, nia)
for it in ana, dee:
    if it.view(g)["questions"]:
        show(it.cli("group", "withdraw", g, xan.id))
dee.send(g, "all is well")
need(lambda: "all is well" in ana.texts(), 30)
ana.add(g, zoe)
dee.stop(), dee.wipe(), dee.start()
need(lambda: dee.is_in(g))
if not until(lambda: not dee.view(g)["is_in_doubt"], 20):
    show(dee.cli("group", "pass-over", g))
for it in zoe, dee:
    it.send(g, f"Evacuate, says {it}", urgent=True)
time.sleep(20)
show(zoe.cli("group", "show", g))
say({it: (len(it.view(g)["questions"]), it.view(g)["is_in_doubt"]) for it in (ana, dee, zoe)})
verdict([f"{it}'s urgent message waits" for it in (zoe, dee) if f"Evacuate, says {it}" not in ana.texts()])
