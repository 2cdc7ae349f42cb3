"""N5. Jo has been handed Sam's order. Sam, who was cut off and has not heard of Jo, cancels it. One member's node sends
Jo word of that during a second split, in which Jo removes that member without cause. After the heal Jo's quote must be
marked as outdated. Control: nobody is removed."""

import signal
import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
sam, ana, ben, cy, rae, jo = nodes = [Node(it, air) for it in ("Sam", "Ana", "Ben", "Cy", "Rae", "Jo")]
g = sam.found("River", ana, ben, cy, rae)
order = sam.send(g, "Cross the bridge", acknowledge="everyone")
need(lambda: rae.has(order))
air.split([sam])
rae.add(g, jo)
time.sleep(3)
plan = rae.post(f"/v1/groups/{g}/handovers/plan", {"to": [jo.id], "hours": 1})
handover = rae.post(f"/v1/groups/{g}/handovers", plan["handover"])["id"]
need(lambda: all(it.has(handover) for it in nodes[1:]))
need(lambda: jo.file_state(g, handover, "POST") == "whole")
draft = sam.get(f"/v1/groups/{g}/messages/{order}/correction")["withdrawal"]
cancellation = sam.post(f"/v1/groups/{g}/messages", {**draft, "text": "It is down"})["id"]
air.split([jo])
need(lambda: sam.state(g, cancellation) == "saved")
air.split([jo], [sam])
sam.process.send_signal(signal.SIGSTOP)


def tellers():
    return [it for it in nodes[1:] if any("outdated" in str(sent.get("extensions")) for sent in it.of("accepted"))]


def is_marked():
    return jo.get(f"/v1/groups/{g}/messages/{handover}/quotes")["quotes"][0]["is_outdated"]


need(tellers)
time.sleep(1)
air.split([jo])
time.sleep(3)
sam.process.send_signal(signal.SIGCONT)
time.sleep(3)
for it in [] if CONTROL else tellers():
    jo.remove(g, it)
air.heal()
verdict(unless(until(is_marked, 40), "the cancelled order is shown as standing"))
