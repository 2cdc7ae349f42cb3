"""A folder of disk format 6 has a phones file with a plain key. This program refuses the folder, and must leave that
file as the old program can read it. Control: release 0.2.0 refuses it."""

import shutil
import subprocess

from harness.case import CONTROL, HOST, PROGRAM, PROJECT, ROOT, STARTED, need, released, run, show, unless, verdict
from harness.node import Node, free_port

old, data = Node("Ana", program=released("0.2.0")), ROOT / "refused"
pair = [old.program, "--data", old.data, "pair", "--address", f"{HOST}:{free_port()}"]
STARTED.append(subprocess.Popen(pair, stdout=subprocess.DEVNULL))
need((old.data / "phones.json").exists)
old.stop()
shutil.copytree(PROJECT / "crates/tidewater/tests/folders/format-6", data)
shutil.copy(old.data / "phones.json", data)
places = ["--data", data, "--listen", f"{HOST}:{free_port()}", "--api", f"{HOST}:0"]
done = show(run("node", *places, "--no-discovery", program=old.program if CONTROL else PROGRAM))
assert "disk format 6" in done.stderr
is_same = (data / "phones.json").read_bytes() == (old.data / "phones.json").read_bytes()
verdict(unless(is_same, "the refused folder's phones file was rewritten"))
