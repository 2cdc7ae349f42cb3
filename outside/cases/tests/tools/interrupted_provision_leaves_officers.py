"""O16. Ctrl-C during `provision` leaves working folders, an officer's too, that the register does not know. Control:
it runs to its end."""

import os
import signal
import subprocess

from harness.case import CONTROL, PROGRAM, ROOT, STARTED, need, ok, show, verdict
from harness.node import Node
from harness.office import charter, folder_of, provision

ok(charter("create", "Relief"))
roster = "name,officer,groups\nBase,yes,Team 0\n" + "".join(f"Person {n},no,Team {n % 10}\n" for n in range(60))
(ROOT / "people.csv").write_text(roster)
kit = subprocess.Popen(
    [PROGRAM, "provision", "people.csv", "--out", "kit", "--charter", "relief", "--passphrase-file", "words"],
    cwd=ROOT,
    stdout=subprocess.DEVNULL,
    env={**os.environ, "RAYON_NUM_THREADS": "2"},
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
STARTED.append(kit)
if not CONTROL:
    need(lambda: len(list(ROOT.glob("kit*/*/identity")) + list(ROOT.glob(".*/*/identity"))) >= 50)
    kit.send_signal(signal.SIGINT)
print("provision: exit", kit.wait(), "; folders left:", len(list(ROOT.glob("kit/*/identity"))))
if not list(ROOT.glob("kit/*-base")):
    verdict([])
base = Node(data=folder_of("kit", "Base"))
shown = show(base.cli("org", "show")).stdout
if not CONTROL:
    show(provision(roster, "kit"))
    ok(provision(roster, "kit2"))
    show(charter("revoke", "Base", "--since", "2h", "--rule"))
    print("the first Base is", base.id)
is_unknown = base.id not in (ROOT / "relief/register.csv").read_text()
verdict(
    ["kit/ holds a working officer's key that register.csv does not have"]
    if "officer" in shown and "verified" in shown and is_unknown
    else []
)
