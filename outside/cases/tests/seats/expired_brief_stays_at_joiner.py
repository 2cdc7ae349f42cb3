"""C10. In a group with expiry, a joiner's copy of the brief outlives the original. A brief that is pinned then must
replace it at the joiner too. It takes about 140 s. Control: the new brief is pinned before the old has expired."""

import time

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

base, boat, dan = Node("Base"), Node("Boat"), Node("Dan")
g = base.found("River", boat)
base.call("PUT", f"/v1/groups/{g}/keep", {"keep_s": 60})
base.do("brief", g, "Staging is at the school")
time.sleep(50)
base.add(g, dan)
need(lambda: dan.brief(g))
if not CONTROL:
    need(lambda: not base.brief(g) and not boat.brief(g), 120)
    say(
        "expired at the members. Dan has",
        dan.brief(g),
        "and `brief --clear` says",
        base.cli("brief", g, "--clear").stderr.strip(),
    )
new = "The school is flooded. Staging is at the mill"
base.do("brief", g, new)
need(lambda: new in dan.brief(g))
until(lambda: dan.brief(g) == [new], 12)
verdict([f"Dan's brief is {dan.brief(g)}, and the group's is {base.brief(g)}"] * (dan.brief(g) != [new]))
