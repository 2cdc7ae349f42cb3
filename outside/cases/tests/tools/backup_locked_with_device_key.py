"""O8. With `passphrase-file` in config.toml, `identity backup` at a terminal asks for nothing, and does not say that
it has used that file, which is plugged into the device and goes with it. `identity lock` asks for no new passphrase
either, and says that it has locked. Control: no such setting."""

import os
import pty
import time

from harness.case import CONTROL, PROGRAM, ROOT, run, show, verdict
from harness.node import Node

ana = Node("Ana")
ana.stop()
if not CONTROL:
    (ROOT / "device-key").write_text(os.urandom(16).hex())
    (ana.data / "config.toml").write_text(f'passphrase-file = "{ROOT}/device-key"\n')
ana.start()
child, terminal = pty.fork()
if child == 0:
    os.execv(PROGRAM, [PROGRAM, "--data", str(ana.data), "identity", "backup", str(ROOT / "stick")])
said = ""
try:
    while more := os.read(terminal, 1000).decode():
        said += more
        if said.endswith(": "):
            time.sleep(0.3)
            os.write(terminal, b"high water\n")
except OSError:
    os.waitpid(child, 0)
print(said)
assert (ROOT / "stick").exists()
if not CONTROL:
    show(ana.cli("identity", "backup", "stick2", "--passphrase-file", "words"))
    show(ana.cli("identity", "lock"))
is_restored = show(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words")).returncode == 0
verdict(
    []
    if is_restored or "device-key" in said
    else ["the backup opens only with the device's own key file, and nothing said so"]
)
