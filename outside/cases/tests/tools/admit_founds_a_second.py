"""Ana made Medics by hand. The roster is brought up to date with it, and adds Ben. `group admit` must found no second
one, and takes hers once the file has its ID. Control: no group by hand."""

from harness.case import CONTROL, ok, unless, until, verdict
from harness.office import admit_with_id, organisation, provision

ana, base, ben = organisation([("Ana", 0, "E"), ("Base", 1, "E"), ("Ben", 0, "E")])
own = None if CONTROL else ana.found("Medics", base)
ok(provision("name,groups\nAna,E;Medics\nBase,E;Medics\nBen,E;Medics\n", "kit2"))
admit_with_id(ana, "kit2/joins.csv", own or "none")
verdict(
    unless(len(ana.groups()) == 2, "two groups are called Medics")
    + unless(until(lambda: ben.is_in("Medics"), 40), "Ben is in none")
)
