"""I61. Out, an outsider, is with Ana in Team and Old. An officer's thief revokes her, the key rules, and Ben brings her
back in Team only. Out's messages in Team must not wait when Old next changes. Control: she is brought back in both."""

import time

from harness.case import CONTROL, need, ok, say, show, verdict
from harness.node import Node
from harness.office import charter, organisation

base, ana, ben = organisation([("Base", True, "")] + [(it, False, "Team;Old") for it in ("Ana", "Ben")])
g, old, out = ben.view("Team")["id"], ben.view("Old")["id"], Node("Out")
ben.add(g, out), ben.add(old, out)
time.sleep(8)
base.do("lost", ana.id, "--since", "1s")
need(lambda: not out.lists(g, ana) and not out.lists(old, ana))
time.sleep(3)
ben.do("org", "take", ok(charter("revoke", base.id, "--since", "7s", "--rule")))
for it in [g, old][: 1 + CONTROL]:
    need(lambda: ben.view(it)["wronged"])
    ben.do("group", "bring-back", it)
    need(lambda: ana.is_in(it) and out.lists(it, ana))
faults = []
for n in range(3):
    for it in g, old:
        ben.call("PUT", f"/v1/groups/{it}/name", {"name": f"{it[:4]} {n}"})
        time.sleep(2)
    out.send(g, f"word {n}")
    if not ben.comes_to_read(f"word {n}", 10):
        is_asked = ana.id in str(out.view(g)["questions"])
        faults.append(f"round {n}: Out's message is held; asked about Ana: {is_asked}")
        if n == 0:
            show(out.cli("group", "show", g))
        show(out.cli("group", "withdraw", g, ana.id))
        say("after the answer it is read:", ben.comes_to_read(f"word {n}", 10))
verdict(faults)
