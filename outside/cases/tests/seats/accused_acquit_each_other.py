"""I48. As Z4, but Ben has removed both Xan and Yul for cause. Ana and Dee are asked, and do not answer. Xan and Yul
each let the other stay. Then Zoe joins, and Dee is wiped. Neither must read anything. Control: they don't answer."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia, dee, zoe, yul = [Node(it, air) for it in ("Ana", "Xan", "Ben", "Nia", "Dee", "Zoe", "Yul")]
g = ana.found("Ops", xan, ben, dee, yul)
G = f"/v1/groups/{g}"
need(lambda: agree(g, [xan, ben, ana, dee]))
air.split([ben, nia])
ana.remove(g, ben)
ben.add(g, nia)
for it in xan, yul:
    ben.call("DELETE", G + f"/members/{it.id}?for_cause=true")
need(lambda: ben.get(G + "/updates")[-1]["settled"])
ana.post(G + "/members", {"cards": [nia.card()]})
ben.kill()
time.sleep(2)
air.heal()
until(lambda: all(it.view(g)["questions"] or not it.lists(g, xan) for it in (ana, dee)), 25)
time.sleep(4)
nia.stop()
if not CONTROL:
    show(xan.cli("group", "withdraw", g, yul.id))
    show(yul.cli("group", "withdraw", g, xan.id))
time.sleep(3)
ana.add(g, zoe)
dee.stop(), dee.wipe(), dee.start()
need(lambda: dee.is_in(g))
if not until(lambda: not dee.view(g)["is_in_doubt"], 20):
    say("unheard:", [it for it in (ana, xan, ben, nia, zoe) if it.id in str(dee.view(g)["unheard"])])
    show(dee.cli("group", "pass-over", g))
for it in ana, zoe, dee:
    it.send(g, f"by {it}")
time.sleep(15)
say("questions:", {it: len(it.view(g)["questions"]) for it in (ana, dee, zoe)})
verdict(unless(not xan.texts(), f"Xan reads {xan.texts()}"))
