"""C17. An acknowledgement travels as a message (its sender is out of reach, and mail is written). The acknowledger's
folder is then put back from a copy. The order is pinned again, and a tap on Acknowledge must clear it. Control: the
acknowledgement went over the link."""

import shutil
import time

from harness.air import Air
from harness.case import CONTROL, ROOT, need, say, until, verdict
from harness.node import Node

air = Air()
base, boat, cara = Node("Base", air), Node("Boat", air), Node("Cara", air)
g = base.found("River", boat, cara)
order = base.send(g, "Shut the sluice", acknowledge="everyone")


def pinned():
    return [it["pin"] for it in boat.get("/v1/app/conversations")[0]["pinned"]]


need(pinned)
boat.stop()
shutil.copytree(boat.data, ROOT / "copy")
boat.start()
need(lambda: boat.view(g)["waiting"] is None)
base.side = 0 if CONTROL else 1
boat.do("acknowledge", g, order)
if not CONTROL:
    boat.do("mail", "write", ROOT / "stick")
time.sleep(2)
base.side = 0
need(lambda: base.get(f"/v1/groups/{g}/messages/{order}/roll-call")["acknowledged"])
time.sleep(4)
boat.stop()
shutil.rmtree(boat.data)
shutil.copytree(ROOT / "copy", boat.data)
boat.start()
need(lambda: boat.view(g)["waiting"] is None)
time.sleep(6)
for _ in range(2):
    say(boat.do("acknowledge", g, order))
    boat.call("DELETE", f"/v1/app/conversations/{g}/pins/{order}")
    boat.call("DELETE", f"/v1/app/conversations/{g}/earlier")
    boat.restart()
verdict([f"the order is still pinned above every screen: {pinned()}"] * (not until(lambda: not pinned(), 5)))
