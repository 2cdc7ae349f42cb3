"""I55. A desk's folder is copied, the desk is renewed, and the copy is put back. It is then given the boxes' old
`gate key`, which is no desk's key. `desk open` must not hand out the retired authority. Control: it is given no key."""

import time

from harness.case import CONTROL, HOST, show, unless, verdict
from harness.node import Node, free_port

desk = Node("Desk")
desk.do("desk", "open", "--address", f"{HOST}:{free_port()}")
desk.do("gate", "key", "gate.key")
old = desk.get("/v1/gate")["desk"]["fingerprint"]
desk.stop(), desk.back_up(), desk.start()
time.sleep(1.5)
desk.do("desk", "renew")
desk.stop(), desk.restore(), desk.start()
if not CONTROL:
    desk.do("gate", "open", "gate.key")
show(desk.cli("--json", "desk", "open"))
verdict(unless(old not in str(desk.get("/v1/gate")["desk"]), "the restored desk hands out the retired authority"))
