"""I1041. A scout sends 300 photos while its two readers are paused, and loses its disk just after they have got the
messages. Those photos are rightly gone. It comes back and sends a new one, which must be saved and reach both.
Control: 100 photos are lost."""

import os
import signal
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

ana, ben, scout = [Node(name) for name in ("Ana", "Ben", "Scout")]
group = ana.found("Survey", ben, scout)


def tell_readers(how):
    for reader in ana, ben:
        reader.process.send_signal(how)


def send_text():
    text = scout.send(group, "A text")
    need(lambda: scout.state(group, text) == "saved")


def send_photo():
    return scout.send_file(group, "photo.jpg", os.urandom(250_000))


send_text()
tell_readers(signal.SIGSTOP)
old = [send_photo() for _ in range(100 if CONTROL else 300)]
tell_readers(signal.SIGCONT)
need(lambda: ana.has(old[-1]) or ben.has(old[-1]))
scout.kill()
time.sleep(3)
# Any update has the readers go through their files, as they do each half hour anyway.
ana.call("PUT", f"/v1/groups/{group}/name", {"name": "Survey north"})
time.sleep(10)
scout.wipe()
scout.start()
need(lambda: scout.is_in(group))
send_text()
new = send_photo()


def states():
    return [scout.state(group, new), ana.file_state(group, new), ben.file_state(group, new)]


verdict(unless(until(lambda: states() == ["saved", "whole", "whole"], 100, 0.5), f"the new photo is {states()}"))
