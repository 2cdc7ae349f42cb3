"""O17. `charter certify --officer` runs while `provision` is at work on the same charter. Both say that they worked,
and the register has lost one's entries, so the key can't revoke that officer by name. Control: one after the
other."""

import os
import subprocess

from harness.case import CONTROL, PROGRAM, ROOT, STARTED, ok, show, until, verdict
from harness.node import Node
from harness.office import charter

ok(charter("create", "Relief"))
luis = Node("Luis")
(ROOT / "people.csv").write_text("name,groups\n" + "".join(f"Person {n},Team {n % 10}\n" for n in range(100)))
kit = subprocess.Popen(
    [PROGRAM, "provision", "people.csv", "--out", "kit", "--charter", "relief", "--passphrase-file", "words"],
    cwd=ROOT,
    stdout=subprocess.DEVNULL,
    env={**os.environ, "RAYON_NUM_THREADS": "2"},
)
STARTED.append(kit)
kit.wait() if CONTROL else until((ROOT / "kit").exists)
done = charter("certify", luis.card(), "--name", "Luis", "--officer")
print("certify: exit", done.returncode, done.stderr, "; provision: exit", kit.wait())
if done.returncode:
    verdict([])  # It was refused, which is right.
ok(luis.cli("org", "enrol", done.stdout.strip()))
show(luis.cli("org", "show"))
register = (ROOT / "relief/register.csv").read_text()
show(charter("revoke", "Luis", "--since", "2h", "--rule"))
verdict([f"register.csv lacks {name}" for name in ("Luis", "Person 7") if name + "," not in register])
