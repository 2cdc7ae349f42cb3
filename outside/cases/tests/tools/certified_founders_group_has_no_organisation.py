"""I967. Luis is made an officer by `charter certify` and `org enrol`, as the field guide says. A later roster has a
new group with him first, and `group admit` founds it on his enrolled node. The group belongs to no organisation, so
when Di's device is lost, her confirmed replacement gets none of its saved messages. Control: Base is listed first,
and founds it."""

import time

from harness.case import CONTROL, ROOT, need, ok, run, say, show, unless, until, verdict
from harness.node import Node
from harness.office import charter, replace
from harness.teams import kit_team

base, ben, di = kit_team([("Base", 1, "All"), ("Ben", 0, "All"), ("Di", 0, "All")], words=())
luis = Node("Luis")
luis.do("org", "enrol", ok(charter("certify", luis.card(), "--name", "Luis", "--officer")))
base.add(base.view("All")["id"], luis)
assert luis.get("/v1/organisation")["organisation"]["verified"]["is_officer"]
rows = ["Luis,yes,Boats", "Base,yes,All;Boats", "Ben,,All;Boats", "Di,,All;Boats"]
rows[:2] = reversed(rows[:2]) if CONTROL else rows[:2]
(ROOT / "later.csv").write_text("\n".join(["name,officer,groups", *rows]) + "\n")
show(run("provision", "later.csv", "--out", "kit2", "--charter", "relief", "--passphrase-file", "words"))
assert any(show(it.cli("group", "admit", "kit2/joins.csv")).returncode == 0 for it in (luis, base))
everyone = [base, ben, di, luis]
need(lambda: all(it.is_in("Boats") for it in everyone))
g = ben.view("Boats")["id"]
message = ben.send(g, "The bridge is out")
need(lambda: ben.state(g, message) == "saved" and di.has(message))
say("its organisation:", ben.view(g)["organisation"])
di.kill()
time.sleep(2)
say(base.do("lost", "Di", "--since", "1s"))
need(lambda: not ben.lists(g, di))
new = replace(base, di)
need(lambda: luis.view(g)["replacements"])
show(luis.cli("group", "confirm", "Boats", new.id))
need(lambda: new.is_in(g))
show(luis.cli("doctor"))
faults = unless(ben.view(g)["organisation"], "the group of an enrolled founder belongs to no organisation")
verdict(faults + unless(until(lambda: new.has(message), 30), "the confirmed replacement lacks the saved message"))
