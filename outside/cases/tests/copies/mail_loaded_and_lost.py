"""V1. Mail that is reported as loaded must be on the disk, also if that was full for a moment."""

import resource
import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

a, b = Node("A"), Node("B")
g = a.found("River", b)
b.send(g, "hello")
need(a.texts)
b.stop()
letters = {a.send(g, f"letter {n}") for n in range(20)}
time.sleep(1)
stick = a.post("/v1/mail/write")
a.stop()
b.start()


def limit(size):
    resource.prlimit(b.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def slowly():
    if not CONTROL:
        limit(0)
    yield stick[:-1]
    time.sleep(1)
    limit(resource.RLIM_INFINITY)
    time.sleep(4)
    yield stick[-1:]


status, loaded = b.ask("POST", "/v1/mail/load", slowly())
is_right = status == 503 or until(lambda: letters <= b.ids())
verdict(unless(is_right, f"it answered {status} {loaded}, and shows {len(letters & b.ids())} of 20"))
