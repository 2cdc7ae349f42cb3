"""Ben's device is reported lost and turns up. Ana follows the guide: `found`, and adds it again. `direct` and `group
admit` must then take it. Control: the two had no private conversation before."""

from harness.case import CONTROL, ROOT, need, ok, run, show, unless, until, verdict
from harness.office import organisation

base, ana, ben = organisation([("Base", 0, "Everyone"), ("Ana", 0, "Everyone;Boats"), ("Ben", 0, "Everyone")], False)
if not CONTROL:
    private = ana.do("direct", "Ben")
    need(lambda: ben.is_in(private))
ana.do("lost", "Ben")
need(lambda: not ben.is_in("Everyone"))
ana.do("found", "Ben")
ana.do("group", "add", "Everyone", ben.card())
need(lambda: ben.is_in("Everyone"))
(ROOT / "r.csv").write_text("name,groups\nBen,Everyone;Boats\n")
ok(run("provision", "r.csv", "--out", "kit2", "--earlier", "kit"))
show(ana.cli("group", "admit", "kit2/joins.csv"))
verdict(
    unless(show(ana.cli("direct", "Ben")).returncode == 0, "direct refuses the found device")
    + unless(until(lambda: ben.is_in("Boats"), 40), "admit skips it")
)
