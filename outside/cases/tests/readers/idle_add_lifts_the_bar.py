"""H5. Base reports Xan lost. Ana, who still has Xan in Camp, adds Cy there with her usual list of cards, which has
Xan's: for Xan that does nothing. `group admit` must still not give the lost device a new group. Control: only Cy's
card."""

from harness.case import CONTROL, ROOT, need, ok, run, show, unless, until, verdict
from harness.office import organisation

base, ana, xan, cy = organisation(
    [("Base", 0, "All"), ("Ana", 0, "All;Camp;Boats"), ("Xan", 0, "All;Camp"), ("Cy", 0, "All;Boats")], False
)
(ROOT / "r.csv").write_text("name,groups\nXan,All;Camp;Boats\n")
ok(run("provision", "r.csv", "--out", "kit2", "--earlier", "kit"))
card = xan.card()
base.do("lost", "Xan")
need(lambda: not ana.lists("All", xan))
show(ana.cli("group", "add", "Camp", cy.card(), *[card] * (not CONTROL)))
show(ana.cli("group", "admit", "kit2/joins.csv"))
verdict(unless(not until(lambda: xan.is_in("Boats"), 8), "admit seats the lost device"))
