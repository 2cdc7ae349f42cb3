"""I43. Ben removes Ana from Team for cause. Later her device is lost, revoked, and replaced by an officer. As the note
of `provision` says, the new device is entered with `charter certify`, and the unchanged roster is given again. `group
admit` must not seat her in Team. Control: her device is not lost, and the roster is given again."""

import time

from harness.case import CONTROL, ROOT, need, ok, say, show, unless, verdict
from harness.office import charter, organisation, provision, replace

base, ben, ana, cy = organisation([("Base", True, "All")] + [(it, False, "All;Team") for it in ("Ben", "Ana", "Cy")])
team, everyone, roster, new = ben.view("Team")["id"], ben.view("All")["id"], (ROOT / "kit.csv").read_text(), ana
old = ben.send(everyone, "history")
need(lambda: ben.state(everyone, old) == "saved")
ben.do("group", "remove", team, ana.id, "--for-cause")
need(lambda: not cy.lists(team, ana))
time.sleep(8)
if not CONTROL:
    ana.stop()
    base.do("org", "take", ok(charter("revoke", "Ana", "--since", "1s")))
    need(lambda: not ben.lists(everyone, ana))
    new = replace(base, ana)
    need(lambda: ben.view(everyone)["replacements"])
    show(provision(roster, "kit2"))
new.do("org", "enrol", ok(charter("certify", new.card(), "--name", "Ana")))
show(provision(roster, "kit3"))
show(ben.cli("group", "admit", "kit3/joins.csv"))
time.sleep(6)
cy.send(team, "secret")
is_read = new.comes_to_read("secret", 10)
say("she reads", new.texts(), "; offers in All:", ben.view(everyone)["replacements"], cy.view(team)["questions"])
verdict(unless(not is_read, "Ben's `group admit` seats the person whom he removed for cause, and she reads on"))
