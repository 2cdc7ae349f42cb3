"""I44. Ana's device is revoked and replaced, and Ben is offered the replacement. As the note of `provision` says, it
is entered with `charter certify`, and the roster is given again. `group add` refuses its card with `confirm_instead`.
`group admit` must not get round that: Ben's messages must be given to her in order. Control: Ben confirms first."""

import time

from harness.case import CONTROL, ROOT, need, ok, say, show, unless, verdict
from harness.office import charter, confirm, organisation, provision, replace

base, ben, ana, cy = organisation([("Base", True, "")] + [(it, False, "Team") for it in ("Ben", "Ana", "Cy")])
g = ben.view("Team")["id"]
old = ben.send(g, "1. Go to the bridge")
need(lambda: ben.state(g, old) == "saved")
ana.stop()
time.sleep(3)
base.do("org", "take", ok(charter("revoke", "Ana", "--since", "1s")))
new = replace(base, ana)
need(lambda: ben.view(g)["replacements"])
if CONTROL:
    confirm(ben, g, new)
new.do("org", "enrol", ok(charter("certify", new.card(), "--name", "Ana")))
ok(provision((ROOT / "kit.csv").read_text(), "kit2"))
show(ben.cli("group", "add", g, new.card()))
(ROOT / "joins.csv").write_text(f"group,group_id,founds,name,card\nTeam,{g},false,Ana,{new.card()}\n")
for it in "kit2/joins.csv", "joins.csv":
    show(ben.cli("group", "admit", it))
is_added = not CONTROL and ben.lists(g, new)
if not CONTROL and not is_added:
    confirm(ben, g, new)
need(lambda: new.is_in(g))
ben.send(g, "2. Keep off the bridge")
new.comes_to_read("2. Keep off the bridge")
if is_added:
    confirm(ben, g, new)
new.comes_to_read("1. Go to the bridge")
say("shown", new.texts("shown"), "late", new.texts("late"))
verdict(unless(new.texts("shown") == ["1. Go to the bridge", "2. Keep off the bridge"], f"she is given {new.texts()}"))
