"""I1234. Ditto marks, or a curly apostrophe beside a straight one, make groups that nobody meant, with no mistake.

With --control the groups are written out, and alike.
"""

import csv

from harness.case import CONTROL, ROOT, run, show, unless, verdict

TEAMS = ("St Mary's", "Medical")
SLIPS = [("〃", "〃"), ("ditto", "ditto"), ("as above", "as above"), ("St Mary’s", "Medical")]

faults = []
for number, slip in enumerate(SLIPS):
    brams, danas = TEAMS if CONTROL else slip
    rows = f"Name,Groups\nAna,{TEAMS[0]}\nBram,{brams}\nChidi,{TEAMS[1]}\nDana,{danas}\n"
    (ROOT / "roster.csv").write_text(rows, encoding="utf-8")
    done = show(run("provision", "roster.csv", "--out", f"kit{number}", "--no-admins"))
    assert done.returncode == 0 or not CONTROL
    if done.returncode == 0 and slip[0] not in done.stderr:
        with open(ROOT / f"kit{number}/groups.csv", encoding="utf-8-sig", newline="") as file:
            made = [cell for row in csv.reader(file) for cell in row]
        faults += unless(slip[0] not in made, f"Bram is in a group called {slip[0]}, and not in Ana's")
verdict(faults)
