"""I1004. Lou, a colleague, puts Sam in Medical, which so needs no accepting. Sam only reads there. Later he blocks Lou,
which changes nothing in the groups that they share. Then he loses his disk, with everyone in reach. He must get
Medical back, with its messages.

Control: he blocks nobody.
"""

import time

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.teams import lose_disk, people, settle, team

ana, ben, cy, lou, sam = people("Ana", "Ben", "Cy", "Lou", "Sam")
river = team("River", ana, ben, cy, lou, sam)
medical = team("Medical", ana, ben, lou)
lou.post(f"/v1/groups/{medical}/members", {"cards": [sam.card()]})
need(lambda: sam.is_in(medical) and not sam.view(medical)["is_request"])
settle(medical, ana, ben, lou, sam)
message = ana.send(medical, "Insulin is in the blue box")
need(lambda: ana.state(medical, message) == "saved" and sam.has(message))
time.sleep(5)
if not CONTROL:
    sam.call("PUT", f"/v1/blocked/{lou.id}")
time.sleep(20)
assert sam.is_in(medical) and not sam.view(medical)["is_request"]
lose_disk(sam)
need(lambda: sam.is_in(river) and not sam.view(river)["is_in_doubt"] and not sam.view(river)["is_request"])
until(lambda: not ana.lists(medical, sam), 45)
say("Sam's groups:", [(it["name"], it["standing"], it["is_request"]) for it in sam.groups()])
say("Medical at Ana's:", ana.members(medical), [it for it in ana.of("seat") if it["person"] == sam.id][-1])
verdict(
    unless(ana.lists(medical, sam), "Sam's node has left Medical, though nobody asked for that")
    + unless(sam.view(medical) and sam.entries(medical), "Medical and its messages are gone from Sam's list")
)
