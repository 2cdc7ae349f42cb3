"""`provision` into an empty folder is killed while it writes the identities. The operator deletes the unfinished kit,
and the same command must make it again. Control: nothing is deleted."""

import os
import shutil
import subprocess

from harness.case import CONTROL, PROGRAM, ROOT, STARTED, need, ok, run, show, unless, until, verdict
from harness.office import charter

(ROOT / "r.csv").write_text("name,groups\n" + "".join(f"P{it},T{it % 10}\n" for it in range(100)))
WORDS = ["provision", "r.csv", "--out", "kit", "--charter", "relief", "--passphrase-file", "words"]
draft = ROOT / "kit/.unfinished"


def is_killed_in_time():
    for folder in "kit", "relief":
        shutil.rmtree(ROOT / folder, ignore_errors=True)
    ok(charter("create", "Relief"))
    (ROOT / "kit").mkdir()
    env = os.environ | {"RAYON_NUM_THREADS": "2"}
    kit = subprocess.Popen([PROGRAM, *WORDS], cwd=ROOT, stdout=subprocess.DEVNULL, env=env)
    STARTED.append(kit)
    until(lambda: kit.poll() is not None or (draft / "0001-p0/identity").exists(), 120, 0.0005)
    kit.kill()
    kit.wait()
    return 0 < len(list(draft.glob("*/identity"))) < 100


need(is_killed_in_time, 120)
if not CONTROL:
    shutil.rmtree(ROOT / "kit")
show(run(*WORDS))
count = len(list(ROOT.glob("kit/0*/identity")))
verdict(unless(count == 100, f"{count} of 100 have a folder, and the register has all"))
