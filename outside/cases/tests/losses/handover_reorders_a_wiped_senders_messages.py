"""I1200. A handover must have a sender's messages in the order sent, also once that sender has lost a disk.

Ana writes five messages while Cy is off, the last being "The bridge is OPEN". Her disk is lost while Ben is off.
She goes on without him, and writes "The bridge is CLOSED". Ben returns, and has all in the order sent. He adds a
relief, and hands over the last hour. In the control Ana keeps her disk."""

import time

from harness.case import CONTROL, need, say, verdict
from harness.node import Node, agree

ana, ben, cy, relief = Node("Ana"), Node("Ben"), Node("Cy"), Node("Relief")
group = ana.found("River", ben, cy)
need(lambda: agree(group, [ana, ben, cy]) and not any(it.view(group)["waiting"] for it in (ana, ben, cy)))
cy.stop()
sent = ["Setting out", "At the ford", "At the mill", "At the bridge", "The bridge is OPEN"]
for text in sent:
    ana.send(group, text)
need(lambda: ben.texts() == sent)
ben.stop()
ana.stop()
if not CONTROL:
    ana.wipe()
cy.start()
ana.start()
need(lambda: ana.is_in(group))
ana.post(f"/v1/groups/{group}/accept")
time.sleep(5)
ana.ask("DELETE", f"/v1/groups/{group}/unheard")
sent.append("The bridge is CLOSED")
ana.send(group, sent[-1])
need(lambda: sent[-1] in cy.texts())
ben.start()
need(lambda: all(set(sent) <= set(it.texts("shown", "late", "accepted")) for it in (ana, ben, cy)))
need(lambda: not ben.view(group)["waiting"])
ben.add(group, relief)
plan = ben.post(f"/v1/groups/{group}/handovers/plan", {"to": [relief.id], "hours": 1})["handover"]
handover = ben.post(f"/v1/groups/{group}/handovers", plan)["id"]
assert relief.fetch(group, handover)


def in_order(text):
    return sorted(sent, key=text.index)


def exported(node):
    return in_order(node.get(f"/v1/app/conversations/{group}/export").decode())


assert exported(ana) == exported(ben) == exported(cy) == sent
quotes = relief.get(f"/v1/groups/{group}/messages/{handover}/quotes")["quotes"]
views = {
    "quotes": [it["message"]["content"]["text"] for it in quotes],
    "export": exported(relief),
    "`tidewater shared`": in_order(relief.do("shared", group, handover)),
}
say(relief.do("shared", group, handover))
verdict(f"the relief's {name}: {texts}" for name, texts in views.items() if texts != sent)
