"""I1001. Sam leaves his group of two with Xan, who is off, and deletes it. His three colleagues keep his settings
backup, and are in reach throughout. He loses his disk, and Xan is switched on. The group must stay deleted.

Control: Xan is on when Sam leaves.
"""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.teams import lose_disk, people, team

sam, xan, ana, ben, cy = people("Sam", "Xan", "Ana", "Ben", "Cy")
base, g = team("Base", ana, sam, ben, cy), team("Pair", sam, xan)
hello = sam.send(g, "Hello")
need(lambda: xan.has(hello))
if not CONTROL:
    xan.stop()
sam.post(f"/v1/groups/{g}/leave")
need(lambda: sam.get(f"/v1/groups/{g}/updates")[-1]["state"] == "applied")
sam.call("DELETE", f"/v1/groups/{g}")
time.sleep(20)
xan.stop()
lose_disk(sam)
xan.start()
need(lambda: sam.is_in(base) and not sam.view(base)["is_in_doubt"])
time.sleep(40)
say(
    "at Sam's:",
    {it: sam.view(g).get(it) for it in ("standing", "is_request", "questions")},
    "at Xan's:",
    xan.members(g),
)
verdict(unless(not sam.view(g), "the deleted group is back") + unless(not xan.lists(g, sam), "Sam is still a member"))
