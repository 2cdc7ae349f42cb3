"""S8. A group keeps messages for 30 days. The shift that pinned the brief has left. The next shift has the brief, and
adds someone, who must get it too. Control: the group keeps messages for good."""

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

day, night, joiner = [Node(f"day{i}") for i in range(2)], [Node(f"night{i}") for i in range(2)], Node("joiner")
group = day[0].found("Ops", day[1])
if not CONTROL:
    day[0].call("PUT", f"/v1/groups/{group}/keep", {"keep_s": 30 * 86400})
day[0].pin(group, "Staging is at the school")
day[0].add(group, *night)
need(lambda: all(n.brief(group) for n in night))
for n in day:
    n.post(f"/v1/groups/{group}/leave")
need(lambda: len(night[0].view(group)["members"]) == 2)
night[0].add(group, joiner)
if not until(lambda: joiner.brief(group), 60):
    verdict([f"after 60 s the members have {night[0].brief(group)}, and the joiner has no brief"])
verdict([])
