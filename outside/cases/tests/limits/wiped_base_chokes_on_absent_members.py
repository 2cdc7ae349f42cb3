"""I1040. A kit has 1,000 people in teams of five, and three bases that are in every group. Only the bases are on, and
one loses its disk. All its groups must come back, their list must be no more than twice as long as before, and one tap
must let it write. Control: the same groups, with only the bases in them. PEOPLE sets another number."""

import os
import time

from harness.case import CONTROL, HOST, need, ok, say, unless, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, made_up_name, provision

PEOPLE = int(os.environ.get("PEOPLE", "1000"))
teams = [f"Team {at}" for at in range(PEOPLE // 5)]
ports = {name: free_port() for name in ("North base", "South base", "West base")}
rows = [f"{name},{HOST}:{port},yes,{';'.join(teams)}\n" for name, port in ports.items()]
rows += [f"{made_up_name(at)},{HOST}:{21000 + at},,Team {at // 5}\n" for at in range(0 if CONTROL else PEOPLE)]
ok(charter("create", "Relief"))
ok(provision("name,address,officer,groups\n" + "".join(rows), "kit"))
north, south, west = [Node(data=folder_of("kit", name), port=port) for name, port in ports.items()]


def has_all(node):
    time.sleep(2)
    return sum(bool(it["epoch"]) for it in node.groups()) == len(teams)


need(lambda: has_all(south) and has_all(west))
group = south.view("Team 0")["id"]
before = len(str(south.groups()))
south.kill()
south.wipe()
south.start()
say("wiped")
if not until(lambda: has_all(south), 300):
    verdict(["its groups have not come back"])
say("its groups are back")


def names_its_absent(group):
    """A tap passes over those who are named, and a group names its own members only once it has waited for them."""
    return {it["id"] for it in group["members"]} - {north.id, south.id, west.id} <= set(group["unheard"])


need(lambda: all(map(names_its_absent, south.groups())))
after = len(str(south.groups()))
say(f"their list took {before} characters, and takes {after}")
south.call("DELETE", "/v1/unheard")
message = south.send(group, "Back")
is_saved = until(lambda: south.state(group, message) == "saved", 300)
say("written")
verdict(unless(after <= 2 * before, "each group lists everyone") + unless(is_saved, "the tap does not let it write"))
