"""Y7. Desk's node wakes from 8 h of sleep. Just after that, Boat gives a position. Its age at Desk must be true.
Control: it is given 4 s after the wake."""

import signal
import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

boat, radio, desk = Node("Boat"), Node("Radio"), Node("Desk", shim=True)
g = boat.found("River", radio, desk)
time.sleep(4)
boat.do("map", "share", g)
desk.process.send_signal(signal.SIGSTOP)
desk.suspend(8 * 3600)
desk.process.send_signal(signal.SIGCONT)
time.sleep(4 if CONTROL else 0.3)
boat.do("map", "here", "29.76,-95.37")
[first] = need(lambda: [it["age_s"] for it in desk.get(f"/v1/groups/{g}/map")["members"]])
say(first)
verdict(unless(first < 60, f"a position of seconds ago is called {first} s old"))
