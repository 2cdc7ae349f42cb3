"""I1237. `doctor` on a box must fail, and say why, when no phone gets in or none can enrol: its gate's address can't be
had, it runs from a copy of its folder or a backup of its identity, or its gate is closed. Control: plain restarts."""

import json
import shutil
import socket

from harness.box import WORDS, camp
from harness.case import CONTROL, ROOT, need, show, unless, until, verdict

(ROOT / "words").write_text(WORDS)
_, box = camp(["North"])
faults = []


def serves_the_poster():
    try:
        return box.desk(code="poster") == {"organisation": "Relief"}
    except (OSError, TypeError):
        return False


def problems():
    """What `doctor` holds against the gate, if it fails."""
    done = show(box.cli("--json", "doctor"))
    found = [it["message"] for it in json.loads(done.stdout) if (it["check"], it["level"]) == ("gate", "problem")]
    return " ".join(found) if done.returncode else ""


def judge(occasion, cause):
    if CONTROL:
        need(serves_the_poster)
        faults.extend(unless(not problems(), f"{occasion}: doctor fails a gate that works"))
    else:
        faults.extend(unless(until(lambda: cause in problems(), 20, 0.5), f"{occasion}: doctor does not say so"))


need(serves_the_poster)
box.address = box.get("/v1/gate")["gate"]["address"]
box.do("identity", "backup", "stick", "--new-passphrase-file", "words")
box.stop()
ip, port = box.address.split(":")
with socket.socket() if CONTROL else socket.create_server((ip, int(port))):
    box.start()
    judge("its port is taken", f"can't listen at {box.address}")
    faults += unless(("The gate is open" in box.do("gate")) == CONTROL, "`gate` is wrong about being open")
need(serves_the_poster)
faults += unless(not problems(), "doctor still fails it once it has its port")

if not CONTROL:
    box.do("gate", "close")
judge("its gate is closed", "its gate is closed")
box.do("desk", "open")

box.stop()
if not CONTROL:
    shutil.move(box.data, ROOT / "old")
    shutil.copytree(ROOT / "old", box.data)
box.start()
judge("from a copy of its folder", "from a copy")

box.stop()
if not CONTROL:
    shutil.rmtree(box.data)
    box.do("identity", "restore", "stick", "--passphrase-file", "words")
box.start()
judge("from a backup of its identity", "from a copy")
verdict(faults)
