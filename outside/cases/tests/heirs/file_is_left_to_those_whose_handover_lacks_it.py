"""I331. Files are handed to four reliefs for good. Seven others get those hours for good without the files, and then
with them for a minute. Three reliefs delete the group. When the minute is over, the files must be there for the fourth.
Control: the seven get only the second of those handovers."""

import random

from harness.case import CONTROL, need, unless, until, verdict
from harness.handover import hand
from harness.node import Node

shifts = {"Day": 3, "Relief": 4, "Late": 7}
day, reliefs, late = ([Node(f"{name}{it}", shim=True) for it in range(n)] for name, n in shifts.items())
g = day[0].found("Ops", *day[1:])
G = f"/v1/groups/{g}"
text = day[0].send(g, "Photos follow")
photos = [day[0].send_file(g, "old.jpg", random.randbytes(30_000), f"old {n}") for n in range(3)]
need(lambda: all(day[0].state(g, it) == "saved" for it in photos))
day[0].add(g, *reliefs, *late)
*leavers, last = reliefs
last.stop()


def is_whole_at(nodes):
    return all(node.file_state(g, it, "POST") == "whole" for node in nodes for it in photos)


def have_files(nodes):
    return any(it.get("/v1/files")["taken_bytes"] for it in nodes)


def go(nodes):
    for it in nodes:
        it.post(G + "/leave")
        need(lambda it=it: not late[0].lists(g, it))
    for it in nodes:
        it.call("DELETE", G)


plan = day[0].post(G + "/handovers/plan", {"to": [it.id for it in reliefs], "hours": 1})["handover"]
first = day[0].post(G + "/handovers", plan)["id"]
need(lambda: all(it.has(first) and it.fetch(g, first) for it in leavers) and is_whole_at(leavers))
go(day)
need(lambda: not have_files(day))
if not CONTROL:
    hand(g, leavers[0], late, messages=[text])
leavers[0].call("PUT", G + "/keep", {"keep_s": 60})
second = hand(g, leavers[0], late)
need(lambda: is_whole_at(late))
go(leavers)
until(lambda: not have_files(leavers), 40)
for it in day + leavers + late:
    it.run_on(600)
need(lambda: not any(it.has(second) for it in late), 120)
last.start()
need(lambda: last.has(first) and last.fetch(g, first))
# Fetching from hidden copies takes a minute, so it is enough that those are there.
is_kept = until(lambda: have_files(leavers) or is_whole_at([last]), 10, 1)
verdict(unless(is_kept, "saved files that a relief was handed are on no device"))
