"""I1207. The sender has opened a correction, as the app does, when an admin calls the order off. He then sends it.

Control: he opens it after the call-off, and is refused."""

import time

from harness.case import CONTROL, need, say, show, unless, verdict
from harness.node import Node

ana, bram, chidi = nodes = [Node(name) for name in ("Ana", "Bram", "Chidi")]
group = ana.found("River", bram, chidi)
ana.do("group", "admins", "River", "Ana")
need(lambda: all(it.view(group)["authority"]["admins"] == [ana.id] for it in nodes))
order = bram.send(group, "Enter the school at 14:00", acknowledge="everyone")
need(lambda: all(it.has(order) for it in nodes))

path = f"/v1/groups/{group}/messages"
opened = None if CONTROL else bram.ask("GET", f"{path}/{order}/correction")
call_off = ana.do("withdraw", "River", order, "The building is unsafe")
need(lambda: all(it.has(call_off) for it in nodes))
status, answer = opened or bram.ask("GET", f"{path}/{order}/correction")
if status == 200:
    status, answer = bram.ask("POST", path, answer["correction"] | {"text": "Enter the school at 14:30"})
say("the correction:", status, answer)
later = [answer["id"]] if status == 200 else []
need(lambda: all(chidi.has(it) for it in later))
time.sleep(5)
show(chidi.cli("orders", "--wait", "0"))
fates = chidi.get(f"/v1/events/search?group={group}")["fates"]
verdict(unless(all(it in fates for it in [order, *later]), "the order that was called off holds again, with no mark"))
