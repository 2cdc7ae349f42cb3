"""O10. A node with a damaged identity file says to run `identity restore`. That refuses, and says to use a new
folder, which leaves behind a sound store with an accepted message that nobody else has. Control: the file is missing,
and not damaged."""

from harness.case import CONTROL, ROOT, show, until, verdict
from harness.node import Node

ana, ben = Node("Ana"), Node("Ben")
group = ana.found("River", ben)
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ben.stop()
ana.send(group, "the bridge is out")
ana.stop()
path = ana.data / "identity"
path.unlink() if CONTROL else path.write_bytes(bytes(path.stat().st_size))
ana.spawn()
ana.process.wait()
print(ana.log.read_text().strip())
if show(ana.cli("identity", "restore", "stick", "--passphrase-file", "words")).returncode:
    ana.data = ROOT / "new"
    ana.do("identity", "restore", "stick", "--passphrase-file", "words")
ana.start()
ben.start()
verdict([] if until(ben.texts, 30) else ["by following both errors, the user has left the message behind"])
