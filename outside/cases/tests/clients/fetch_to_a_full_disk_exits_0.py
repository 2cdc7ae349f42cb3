"""I965. `fetch --out -` exits 0 though the file's end could not be written. Stdout is a file that may not grow past
100,000 bytes, as on a stick that fills up. The file has 100,500. In the control it has 200,000."""

import resource
import signal
import subprocess

from harness.case import CONTROL, PROGRAM, ROOT, unless, verdict
from harness.node import Node

ana = Node("Ana")
group = ana.found("River")
data = (b"x" * 99 + b"\n") * (1995 if CONTROL else 1000) + b"y" * 500
file = ana.send_file(group, "list.txt", data)


def limit():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))


with open(ROOT / "copy", "wb") as copy:
    code = subprocess.run(
        [PROGRAM, "--data", ana.data, "fetch", group, file, "--out", "-"], stdout=copy, preexec_fn=limit
    ).returncode
size = (ROOT / "copy").stat().st_size
verdict(unless(code != 0 or size == len(data), f"exit 0 with {size} of {len(data)} bytes"))
