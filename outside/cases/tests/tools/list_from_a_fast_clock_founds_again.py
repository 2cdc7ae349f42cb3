"""O2. Ana founds a roster's new group. Her folder is put back from before that, while Ben, its other member, is off.
She runs a copy of the file, whose clock was so far ahead that its time has only just passed.
There must be one Medics. Control: the copy has the true time."""

import re
import shutil
from datetime import UTC, datetime

from harness.case import CONTROL, ROOT, need, ok, run, show, unless, verdict
from harness.office import organisation

ana, base, ben = organisation([("Ana", False, "All"), ("Base", False, "All"), ("Ben", False, "")], False)
roster = (ROOT / "kit.csv").read_text().replace(f"{ana.port},,All", f"{ana.port},,All;Medics")
(ROOT / "kit2.csv").write_text(roster.replace(f"{ben.port},,", f"{ben.port},,Medics"))
ok(run("provision", "kit2.csv", "--out", "kit2", "--earlier", "kit"))
shutil.copytree(ROOT / "kit2", ROOT / "copy")
ana.stop(), ana.back_up(), ana.start()
ana.do("group", "admit", "kit2")
need(lambda: ben.is_in("Medics"))
first = ben.view("Medics")["id"]
ben.stop()
ana.stop(), ana.restore(), ana.start()
need(lambda: not ana.view("All")["is_in_doubt"])
if not CONTROL:
    joins, made = ROOT / "copy/joins.csv", datetime.now(UTC).strftime("%FT%T.%fZ")
    joins.write_text(re.sub(r"\d{4}-[\d-]+T[\d:.]+Z", made, joins.read_text()))
show(ana.cli("group", "admit", "copy"))
verdict(unless(all(it["id"] == first for it in ana.groups() if it["name"] == "Medics"), "there are two groups"))
