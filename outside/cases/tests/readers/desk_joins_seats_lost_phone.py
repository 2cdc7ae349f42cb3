"""G1. The desk reports a phone lost and enrols its successor with --again. `desk joins` lists both, and `group admit`
seats the lost one. Control: only the successor had been enrolled for that group."""

from harness.case import CONTROL, need, ok, show, until, verdict
from harness.office import enrol, open_desk, organisation

chief, doc, eve = organisation(
    [("Chief", 0, "Boats"), ("Doc", 0, "Medical;Boats"), ("Eve", 0, "Medical")],
    charter_too=False,
    more="Ana,,,Boats;Medical,yes\n",
)
open_desk(chief)
lost = enrol(chief, "Ana", *(["--group", "Boats"] if CONTROL else ["--roster", "kit.csv"]))
need(lambda: lost.is_in("Boats"))
ok(show(chief.cli("lost", lost.id)))
need(lambda: not doc.lists("Boats", lost))
new = enrol(chief, "Ana", "--roster", "kit.csv", "--again")
ok(show(chief.cli("desk", "joins", "j.csv")))
show(doc.cli("group", "admit", "j.csv"))
need(lambda: new.is_in("Medical"))
g = doc.view("Medical")["id"]
until(lambda: lost.ask("POST", f"/v1/groups/{g}/accept")[0] == 200, 5)
doc.send(g, "patient list")
assert new.comes_to_read("patient list", 30)
verdict(["the lost phone reads 'patient list'"] if lost.comes_to_read("patient list", 6) else [])
