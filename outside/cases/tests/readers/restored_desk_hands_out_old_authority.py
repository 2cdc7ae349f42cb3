"""G5. After a second desk is stolen, the desk is renewed and closed. An earlier copy of its folder is put back: the
desk is open, and hands out the authority that the thief can use. Control: a plain restart."""

import shutil

from harness.case import CONTROL, HOST, ROOT, verdict
from harness.node import Node

desk = Node("Desk")
old = desk.call("PUT", "/v1/desk", {"address": f"{HOST}:0"})["desk"]["fingerprint"]
desk.stop()
shutil.copytree(desk.data, ROOT / "copy")
desk.start()
desk.do("desk", "renew")
desk.do("desk", "close")
desk.stop()
now = Node(data=desk.data if CONTROL else ROOT / "copy").get("/v1/gate")["desk"]
verdict(["the desk is open, with the old authority"] if now and now["fingerprint"] == old else [])
