"""I931. Four members share 12 of 60 groups. One is off while 12,000 messages are saved in those. While it fetches them,
their two holders are paused for 4 s, three times. It must then get all of them, with no standstill of 60 s. It is a
race, so there are three such absences. Control: nobody is paused."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

ana, ben, returner, spare = [Node(name) for name in ("Ana", "Ben", "Returner", "Spare")]
groups = [ana.found(f"Team {at}", ben, returner, *[spare] * (at < 12)) for at in range(60)][:12]


def tell_holders(how):
    for holder in ana, ben:
        holder.process.send_signal(how)


def lacks_after_an_absence():
    time.sleep(3)
    returner.stop()
    with ThreadPoolExecutor(16) as pool:
        sent = list(pool.map(lambda it: (it, ana.send(it, os.urandom(40).hex())), groups * 1000))
    need(lambda: all(ana.state(*it) == "saved" for it in sent[-100:]))
    spare.stop()
    returner.start()
    until(lambda: any(returner.view(it)["to_go"] for it in groups), 30, 0.02)
    for _ in range(0 if CONTROL else 3):
        time.sleep(0.4)
        tell_holders(signal.SIGSTOP)
        time.sleep(4)
        tell_holders(signal.SIGCONT)

    def lacking():
        return len({id for _, id in sent} - returner.ids("shown"))

    while (count := lacking()) and until(lambda: lacking() < count, 60, 1):
        pass
    spare.start()
    say(count, "are lacking")
    return count


verdict(["its backlog has stopped short"] * any(lacks_after_an_absence() for _ in range(3)))
