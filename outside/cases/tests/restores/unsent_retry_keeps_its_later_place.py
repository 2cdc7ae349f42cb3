"""I942. Ana writes twice, and is restored from before that. Cut off, her client repeats the first under its retry key.
Di, who has neither, removes her, so it is called unsent. Then both come back, and must be in the order in which
she wrote them. Control: she is not removed."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, di = (Node(name, air) for name in ("Ana", "Ben", "Cy", "Di"))
g = ana.found("River", ben, cy, di)
ana.stop()
ana.back_up()
air.split([di])
ana.start()
first, second = ana.send(g, "First", retry_key="1"), ana.send(g, "Second")
need(lambda: ana.state(g, second) == "saved")
ana.kill()
ana.restore()
air.split([ana], [di])
time.sleep(1)  # So that the repeat is dated in a later second.
ana.start()
assert ana.send(g, "First", retry_key="1") == first
if not CONTROL:
    di.remove(g, ana)
    air.split([ana, di])
    need(lambda: ana.state(g, first) == "unsent")
air.heal()
need(lambda: ana.state(g, first) in ("sent", "saved") and second in ana.ids("accepted"))


def texts():
    return [it["what"]["accepted"]["content"]["text"] for it in ana.entries(g) if "accepted" in it["what"]]


verdict(unless(until(lambda: texts() == ["First", "Second"], 180 if CONTROL else 10), f"Ana's app has {texts()}"))
