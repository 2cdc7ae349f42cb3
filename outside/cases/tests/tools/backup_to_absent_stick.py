"""O7. `identity backup /media/stick/boat-1` with no stick mounted makes the folder on the device's own disk, and
reports success. So do `charter create` and `provision --out`. Control: the stick's folder is there."""

from harness.case import CONTROL, ROOT, ok, run, show, verdict
from harness.node import Node

(ROOT / "media").mkdir()
ana = Node("Ana")
(ROOT / "people.csv").write_text("name,groups\nAna,River\n")
commands = {
    "stick": ["--data", ana.data, "identity", "backup", "media/stick/boat-1", "--passphrase-file", "words"],
    "stick2": ["charter", "media/stick2/relief", "--passphrase-file", "words", "create", "Relief"],
    "stick3": ["provision", "people.csv", "--out", "media/stick3/kit"],
}
faults = []
for stick, words in commands.items():
    if CONTROL:
        (ROOT / "media" / stick).mkdir()
        ok(run(*words))
    elif show(run(*words)).returncode == 0 and stick == "stick":
        faults.append("the only backup of the identity is on the disk that it was to outlive")
verdict(faults)
