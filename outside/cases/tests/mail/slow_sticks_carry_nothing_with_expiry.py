"""I1170. Two members have no link, and a stick takes 13 hours each way. The group keeps messages for a day. One that is
written as the stick leaves must be read when it is loaded, on every trip. Control: it keeps them for three days."""

import time

from harness.air import Air
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

air = Air()
ana, di = nodes = [Node(it, air, shim=True) for it in ("Ana", "Di")]
g = ana.found("River", di)
ana.do("group", "keep", "River", "3d" if CONTROL else "1d")
first = ana.send(g, "hello")
need(lambda: di.has(first))
air.split([di])

faults = []
for trip, (writer, reader) in enumerate([(ana, di), (di, ana)] * 2):
    message = writer.send(g, f"Trip {trip}")
    mail = writer.post("/v1/mail/write")
    need(lambda writer=writer, message=message: writer.state(g, message) != "waiting")
    for _ in range(13):
        for node in nodes:
            node.run_on(3600)
            node.groups()
        time.sleep(0.25)
    reader.post("/v1/mail/load", mail)
    has_come = until(lambda reader=reader, message=message: reader.has(message), 20)
    faults += unless(has_come, f"the message of trip {trip}, which has not expired, is not shown")
verdict(faults)
