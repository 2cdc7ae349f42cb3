"""Z4. Ben, removed in a split, has removed Xan without cause, which is settled. Ana and Dee are asked, and do not
answer. Nia goes off. Then Zoe joins, and Dee is wiped. Xan must read nothing. Control: Ben is not removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, show, unless, until, verdict
from harness.node import Node, agree

air = Air()
ana, xan, ben, nia, dee, zoe = [Node(it, air) for it in ("Ana", "Xan", "Ben", "Nia", "Dee", "Zoe")]
g = ana.found("Ops", xan, ben, dee)
G = f"/v1/groups/{g}"
need(lambda: agree(g, [xan, ben, ana, dee]))
air.split([ben, nia])
if not CONTROL:
    ana.remove(g, ben)
ben.add(g, nia)
ben.call("DELETE", G + f"/members/{xan.id}")
need(lambda: ben.get(G + "/updates")[-1]["settled"])
ana.post(G + "/members", {"cards": [nia.card()]})
ben.kill()
time.sleep(2)
air.heal()
until(lambda: all(it.view(g)["questions"] or not it.lists(g, xan) for it in (ana, dee)), 25)
time.sleep(4)
nia.stop()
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
