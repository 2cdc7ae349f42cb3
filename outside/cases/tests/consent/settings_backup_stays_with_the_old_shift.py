"""I1002. Sam removes Xan for cause from their group of two while Xan is off, and blocks Lou. His three colleagues keep
his settings backup. A new shift of three joins, and half an hour later the old shift leaves and switches off. An
hour after that Sam loses his disk, with the new shift in reach throughout. Lou must still be blocked, and Xan must
read nothing more.

Control: the old shift stays.
"""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.teams import lose_disk, people, run_on, settle, team

everyone = sam, xan, lou, *colleagues = people("Sam", "Xan", "Lou", "Ana", "Ben", "Cy", "Dee", "Eve", "Fay", shim=True)
old, new = colleagues[:3], colleagues[3:]
base = team("Base", *old, sam)
pair = sam.found("Pair", xan)
sam.send(pair, "Hello")
need(lambda: xan.texts())
xan.stop()
sam.call("DELETE", f"/v1/groups/{pair}/members/{xan.id}?for_cause=true")
need(lambda: sam.get(f"/v1/groups/{pair}/updates")[-1]["state"] == "applied")
time.sleep(5)
sam.call("PUT", f"/v1/blocked/{lou.id}")
time.sleep(15)
sam.add(base, *new)
settle(base, sam, *colleagues)
running = [it for it in everyone if it is not xan]
run_on(running, 30)
if not CONTROL:
    for node in old:
        node.post(f"/v1/groups/{base}/leave")
    need(lambda: len(sam.members(base)) == 4)
    settle(base, sam, *new)
    time.sleep(10)
    for node in old:
        node.stop()
run_on(running, 60)
lose_disk(sam)
xan.start()
need(lambda: sam.is_in(base) and sam.view(pair))
time.sleep(30)
view = sam.view(pair)
say("the pair at Sam's:", {it: view.get(it) for it in ("is_request", "questions", "waiting")}, sam.members(pair))
is_blocked = lou.id in sam.get("/v1/blocked")
sam.ask("POST", f"/v1/groups/{pair}/messages", {"text": "After the removal"})
verdict(
    unless(is_blocked, "Lou is no longer blocked")
    + unless(not xan.comes_to_read("After the removal", 20), "Xan reads what Sam has written after the removal")
)
