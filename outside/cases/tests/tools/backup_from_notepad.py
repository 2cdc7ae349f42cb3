"""F15. `identity restore` calls a sound backup damaged if it has a byte order mark or its line is wrapped, and
advises running itself. In the control the file is as it was written."""

from harness.case import CONTROL, ROOT, run, verdict
from harness.node import Node

node, faults = Node("Base"), []
(ROOT / "pass").write_text("made up for a test\n")
assert node.cli("identity", "backup", "backup", "--passphrase-file", "pass").returncode == 0
text = (ROOT / "backup").read_text()
for what, saved in (
    {"plain": text}.items() if CONTROL else {"marked": "\ufeff" + text, "wrapped": text[:72] + "\n" + text[72:]}.items()
):
    (ROOT / f"{what}.txt").write_bytes(saved.encode())
    done = run("--data", what, "identity", "restore", f"{what}.txt", "--passphrase-file", "pass")
    if done.returncode:
        faults.append(done.stderr.strip())
verdict(faults)
