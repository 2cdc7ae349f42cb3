"""S2. A large file's holders are destroyed one at a time, three hours apart, and each is to be replaced within 90
minutes. The other members are all in reach of each other, and are restarted once an hour (as phones are, or nodes on
batteries). Hours pass in leaps of a minute, for all nodes together. Control: nobody is restarted."""

import random
import time

from harness.case import CONTROL, need, say, verdict
from harness.node import Node

live = [Node(f"n{i}", shim=True) for i in range(8)]
group, plan = live[0].found("Ops", *live[1:]), random.randbytes(300_000)
sent = live[0].send_file(group, "f.bin", plan, "the plan")
need(lambda: live[0].state(group, sent) == "saved")
time.sleep(5)


def holders():
    return [n for n in live if n.file_state(group, sent) == "whole"]


first = holders()
for victim in first:
    victim.kill()
    live.remove(victim)
    for minute in range(180 if victim is not first[-1] else 0):
        for n in live:
            n.run_on(60)
        for n in live:
            n.get("/v1/me")
        time.sleep(0.08)
        if minute % 60 == 29 and not CONTROL:
            for n in live:
                n.stop()
                n.start()
    say(f"{victim} was destroyed; the file is then with", holders())
if live[0].fetch(group, sent, 20) != plan:
    verdict([f"the saved file is lost, though {len(live)} of its readers were in reach all along"])
verdict([])
