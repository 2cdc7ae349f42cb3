"""C2. A group's `keep` is set to a minute, and at once raised to 30 days. Later its camps exchange sticks, and a
round trip takes over a minute. A message must cross. About 135 s. Control: 30 days from the start."""

import time

from harness.air import Air
from harness.case import CONTROL, ROOT, need, say, until, verdict
from harness.node import Node

air = Air()
base, boat, cara = Node("Base", air), Node("Boat", air), Node("Cara", air)
g = base.found("River", boat, cara)
for keep_s in [60] * (not CONTROL) + [30 * 86400]:
    base.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": keep_s})
    need(lambda: all(it.view(g)["keep_s"] == keep_s for it in (base, boat, cara)))
time.sleep(3)
cara.side = 1
order, trips = base.send(g, "Evacuate the south camp", urgent=True), iter(range(99))


def carry(writer, reader, drive_s):
    writer.do("mail", "write", stick := ROOT / f"stick{next(trips)}")
    time.sleep(drive_s)
    say(writer.name, "to", reader.name + ":", reader.do("mail", "load", stick).replace("\n", " "))


faults = []
carry(base, cara, 63)
for n in (1, 2):
    if n > 1:
        carry(cara, base, 32)
        carry(base, cara, 32)
    if until(lambda: cara.has(order), 2):
        break
    faults.append(f"stick {n} did not bring the message")
verdict(faults)
