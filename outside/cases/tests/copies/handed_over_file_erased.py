"""S1. A shift hands its hours over, leaves and deletes the group. The new shift must still get the photo in that
handover. Control: the old shift leaves, and does not delete the group."""

import random
import time

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

old, new = [Node(f"day{i}") for i in range(3)], [Node(f"night{i}") for i in range(3)]
group, photo = old[0].found("Ops", *old[1:]), random.randbytes(100_000)
G = f"/v1/groups/{group}"
sent = old[1].send_file(group, "f.bin", photo, "the bridge")
need(lambda: old[1].state(group, sent) == "saved" and all(n.file_state(group, sent) == "whole" for n in old))
old[0].add(group, *new)
plan = old[0].post(G + "/handovers/plan", {"to": [n.id for n in new], "hours": 8})["handover"]
handover = old[0].post(G + "/handovers", plan)["id"]
need(lambda: old[0].state(group, handover) == "saved")
for n in new:
    assert n.fetch(group, handover)
    assert [q["message"]["id"] for q in n.get(G + f"/messages/{handover}/quotes")["quotes"]] == [sent]
say("the photo and the handover are saved, and the new shift has read the quotes")
for n in old:
    n.post(G + "/leave")
    need(lambda: all(n.id not in [m["id"] for m in x.view(group)["members"]] for x in new))
    time.sleep(1)
    if not CONTROL:
        n.call("DELETE", G)
    time.sleep(8)


def copies():
    return [n for n in old + new if any(f.stat().st_size >= len(photo) for f in n.data.glob("files/*"))]


until(lambda: not copies(), 20, 1)
say("disks with the photo:", copies(), "- all six nodes are running")
if new[0].fetch(group, sent, 30) != photo:
    verdict([f"the handed-over photo is {new[0].file_state(group, sent)}, and is on {len(copies())} disks"])
verdict([])
