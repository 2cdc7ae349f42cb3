"""I1010. Sam leaves his private conversation with Lou, keeps it, and blocks Lou. While Sam is out of reach, Lou invites
him again and writes an urgent message. Sam's node declines. The conversation must stay in his list as it was, with
no request from Lou, and what Lou wrote during the block must not ring when the block is lifted.

Control: Lou does nothing.
"""

import json
import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.teams import people, ringing, settle, team

air = Air()
ana, lou, sam = people("Ana", "Lou", "Sam", air=air)
team("River", ana, lou, sam)


def direct():
    return lou.post(f"/v1/people/{sam.id}/direct")["id"]


g = direct()
need(lambda: sam.is_in(g))
settle(g, lou, sam)
threat = lou.send(g, "A threat that Sam keeps as evidence")
need(lambda: sam.has(threat))
sam.send(g, "Leave me alone")
sam.post(f"/v1/groups/{g}/leave")
need(lambda: lou.members(g) == ["Lou"])
sam.call("PUT", f"/v1/blocked/{lou.id}")


def is_listed():
    return g in json.dumps(sam.get("/v1/app/conversations"))


def is_found():
    return threat in json.dumps(sam.get("/v1/app/search?text=evidence"))


need(lambda: is_listed() and is_found())
air.split([sam])
if not CONTROL:
    direct()
    need(lambda: len(lou.view(g)["epoch"]["roster"]) == 2)
    lou.send(g, "Written during the block", urgent=True)
time.sleep(3)
air.heal()
need(lambda: lou.members(g) == ["Lou"])
time.sleep(20)
say(sam.do("group", "list"))
faults = unless(not sam.view(g)["is_request"], "Sam has a request from Lou, who is blocked")
faults += unless(is_listed() and is_found(), "the conversation that Sam kept is gone from the app's list and search")
sam.call("DELETE", f"/v1/blocked/{lou.id}")
time.sleep(5)
verdict(faults + unless(not ringing(sam), "what Lou wrote during the block rings once it is lifted"))
