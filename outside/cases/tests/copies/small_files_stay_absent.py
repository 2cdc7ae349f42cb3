"""S10. A member is off while one sender sends 300 small files. When she is back they must all come unasked. Control:
100 files."""

import random
import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

team = [Node(f"n{i}") for i in range(8)]
group, away = team[0].found("Ops", *team[1:]), team[-1]
away.stop()
sent = [
    team[0].send_file(group, "f.bin", random.randbytes(100_000), f"photo {i}") for i in range(100 if CONTROL else 300)
]
need(lambda: all(team[0].state(group, it) == "saved" for it in sent), 60)
time.sleep(20)
away.start()
need(lambda: len(set(away.texts())) == len(sent))


def lacking():
    return [state for it in sent if (state := away.file_state(group, it)) != "whole"]


if not until(lambda: not lacking(), 60, 2):
    verdict([f"after 60 s on loopback, {len(lacking())} of {len(sent)} are {set(lacking())}"])
verdict([])
