"""O9. One flipped bit in the identity file's second line, which is optional, stops the node and makes a backup
useless, though the secret is whole. Control: a low bit of the same byte is flipped, so that it stays ASCII."""

from harness.case import CONTROL, ROOT, need, run, show, verdict
from harness.node import Node

ana, ben = Node("Ana"), Node("Ben")
ana.found("River", ben)
need(lambda: "papers" in (ana.data / "identity").read_text())
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ana.stop()
for path in ana.data / "identity", ROOT / "stick":
    text = bytearray(path.read_bytes())
    text[-20] ^= 0x01 if CONTROL else 0x80
    path.write_bytes(text)
faults = []
try:
    ana.start()
except AssertionError as error:
    faults.append(f"the node does not start: {str(error).strip()}")
if show(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words")).returncode:
    faults.append("the backup is refused")
verdict(faults)
