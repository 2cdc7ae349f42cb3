"""I1079. A later roster has new groups of earlier people, each with a marked admin. `group admit` is interrupted by
Ctrl-C in mid-run, and is run again, as its help allows. It ends well, but a group is left with no admins, or lacks one.
Control: it is not interrupted, and is run twice all the same."""

import random
import signal
import subprocess
import time

from harness.box import admins
from harness.case import CONTROL, PROGRAM, ROOT, STARTED, need, ok, run, say, until, verdict
from harness.office import organisation

base, ana, ben = organisation([("Base", 1, "All"), ("Ana", 0, "All"), ("Ben", 0, "All")])
names = [f"Team {n:02}" for n in range(40)]
groups = ";".join(["All", *names])
rows = f"Base,yes,{groups},yes\nAna,,{groups},yes\nBen,,{groups},\n"
(ROOT / "later.csv").write_text("name,officer,groups,admin\n" + rows)
ok(run("provision", "later.csv", "--out", "kit2", "--charter", "relief", "--passphrase-file", "words"))
for stop_at in () if CONTROL else range(3, 40, 3):
    line = [PROGRAM, "--data", base.data, "group", "admit", "kit2/joins.csv"]
    command = subprocess.Popen(line, cwd=ROOT, stdout=subprocess.DEVNULL)
    STARTED.append(command)
    until(lambda stop_at=stop_at: len(base.groups()) > stop_at, 60, 0.002)
    time.sleep(random.uniform(0, 0.03))
    command.send_signal(signal.SIGINT)
    command.wait()
for _ in range(2):
    done = base.cli("group", "admit", "kit2/joins.csv")
    say("run again, exit", done.returncode)
ok(done)
need(lambda: all(ben.is_in(it) for it in names), 30)


def wrong():
    return {it: admins(ben, it) for it in names if admins(ben, it) != ["Ana", "Base"]}


until(lambda: not wrong(), 15, 1)
found = wrong()
for name in [name for name, it in found.items() if not it][:1]:
    say(*(line for line in done.stdout.splitlines() if name in line))
    say("Ben, who is no admin, removes Base:", ben.cli("group", "remove", name, "Base").stderr.strip() or "done")
verdict([f"the admins of {name} are {it}" for name, it in found.items()])
