"""F14. register.csv, groups.csv and joins.csv have a roster's words as formulas; only people.csv guards them. In the
control the words are plain."""

import csv

from harness.case import CONTROL, ROOT, run, verdict

name, group = ("Teo", "Boats") if CONTROL else ("=1+1", "=2+2")
(ROOT / "one.csv").write_text(f"name,groups\nMara,{group}\n")
(ROOT / "two.csv").write_text(f"name,groups\n{name},{group}\n")
done = [run("provision", "one.csv", "--out", "kit"), run("provision", "two.csv", "--out", "kit2", "--earlier", "kit")]
assert not CONTROL or not any(it.returncode for it in done)
verdict(
    [
        f"{file.name} has the cell {cell}"
        for file in sorted(ROOT.glob("kit2/*.csv"))
        for row in csv.reader(file.read_text().splitlines())
        for cell in row
        if cell.startswith("=")
    ]
)
