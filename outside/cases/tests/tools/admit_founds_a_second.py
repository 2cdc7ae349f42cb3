"""Ana made Medics by hand. The roster is brought up to date with it, and adds Ben. `group admit` must found no second
one, and takes hers once the file has its ID. Control: no group by hand."""

from harness.case import CONTROL, ROOT, ok, show, unless, until, verdict
from harness.office import organisation, provision

ana, base, ben = organisation([("Ana", 0, "E"), ("Base", 1, "E"), ("Ben", 0, "E")])
own = None if CONTROL else ana.found("Medics", base)
ok(provision("name,groups\nAna,E;Medics\nBase,E;Medics\nBen,E;Medics\n", "kit2"))
file = ROOT / "kit2/joins.csv"
said = show(ana.cli("group", "admit", file)).stdout
if own and own in said:
    file.write_text(file.read_text().replace("Medics,,", f"Medics,{own},"))
    show(ana.cli("group", "admit", file))
verdict(
    unless(len(ana.groups()) == 2, "two groups are called Medics")
    + unless(until(lambda: ben.is_in("Medics"), 40), "Ben is in none")
)
