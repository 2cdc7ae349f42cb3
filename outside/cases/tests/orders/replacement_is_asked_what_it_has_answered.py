"""I969. Di is unable for one order, and gives one herself. Her device is lost and replaced. Neither must wait for
her there. Control: her disk is lost instead, and her identity is restored."""

import time

from harness.case import CONTROL, need, show, until, verdict
from harness.office import confirm, replace
from harness.teams import kit_team

ana, ben, cy, di = kit_team([(it, it == "Ana", "G") for it in ("Ana", "Ben", "Cy", "Di")])
g = ana.view("G")["id"]
done, refused = (ana.send(g, it, acknowledge="everyone") for it in ("Launch", "Dive"))
own = di.send(g, "Refuel", acknowledge="everyone")
need(lambda: di.has(refused) and ben.has(own))
di.do("acknowledge", g, done)
di.do("unable", g, refused)


def call(order):
    return ana.post(f"/v1/groups/{g}/messages/{order}/roll-call")


need(lambda: di.id in call(done)["acknowledged"] and di.id in call(refused)["unable"])
time.sleep(5)
di.kill()
if CONTROL:
    di.wipe()
    di.start()
    new = di
else:
    ana.do("lost", "Di", "--since", "1s")
    new = replace(ana, di)
    confirm(ben, g, new)
need(lambda: all(new.has(it) for it in (done, refused, own)))
need(lambda: new.id in call(done)["acknowledged"] and new.id in call(refused)["unable"])


def waiting():
    return [it["content"]["text"] for it in new.get("/v1/orders") if it["awaits_answer"] and it["id"] != done]


until(lambda: not waiting(), 30, 1)
show(new.cli("orders"))
verdict([f"the order {it} waits for her" for it in waiting()])
