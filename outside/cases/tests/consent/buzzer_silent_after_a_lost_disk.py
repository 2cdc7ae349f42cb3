"""I1011. An SOS is raised while a desk's disk is being replaced. The desk then lists it as ringing, and its buzzer is
silent.

So is a client that waits at /v1/alarms. With --control the desk keeps its disk.
"""

import contextlib
import threading
import time

from harness.case import CONTROL, ROOT, need, say, unless, until, verdict
from harness.node import Node
from harness.teams import ringing, team

PATIENCE_S = 45

program, log = ROOT / "buzzer", ROOT / "runs.txt"
program.write_text(f'#!/bin/sh\necho "$TIDEWATER_ALARM" >> {log}\n')
program.chmod(0o755)
log.touch()
flags, runs = ["--buzzer", str(program)], log.read_text
ana, bram, chidi, desk = Node("Ana"), Node("Bram"), Node("Chidi"), Node("Desk", flags=flags)
group = team("River", ana, bram, chidi, desk)
hello = ana.send(group, "Radio check")
need(lambda: desk.has(hello))
time.sleep(8)  # The desk leaves its settings with the others.

desk.stop()
if not CONTROL:
    desk.wipe()
ana.do("sos", "raise", "--at", "29.76,-95.37")
need(lambda: ringing(bram))
desk.start()

heard = []


def wait_as_the_manual_says():
    with contextlib.suppress(OSError):  # The node is stopped at the end.
        answer = desk.get("/v1/alarms")
        while not answer["ringing"]:
            answer = desk.get(f"/v1/alarms?after={answer['tag']}&wait_s=80")
        heard.append(answer)


threading.Thread(target=wait_as_the_manual_says, daemon=True).start()
need(
    lambda: [it["kind"] for it in desk.get("/v1/alarms")["ringing"]] == ["sos"],
    what="the desk never came to list the SOS",
)
say("`tidewater alarms` at the desk:", desk.do("alarms"))
until(lambda: runs() and heard, PATIENCE_S)
say("the buzzer's runs:", runs(), "and the waiting client's answers:", len(heard))
verdict(
    unless(runs(), f"the SOS has been listed as ringing for {PATIENCE_S} s, and the buzzer has not run")
    + unless(heard, f"a client that waits at /v1/alarms has not been answered in {PATIENCE_S} s")
)
