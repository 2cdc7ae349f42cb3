"""F13. `log --from 6:00:00`, as a spreadsheet writes six o'clock, is taken for "six hours ago", and `--to 24:00:00`
for "a day ago". In the control it is 06:00:00."""

import json
import time

from harness.case import CONTROL, verdict
from harness.node import Node

node, faults = Node("Base"), []
for words, key, wanted in (
    [(["--from", "06:00:00"], "from_unix_s", 21600)]
    if CONTROL
    else [(["--from", "6:00:00"], "from_unix_s", 21600), (["--from", "2020-01-01", "--to", "24:00:00"], "to_unix_s", 0)]
):
    done = node.cli("--json", "log", "--zone", "UTC", *words)
    assert not (CONTROL and done.returncode), done.stderr
    if done.returncode == 0 and (got := json.loads(done.stdout)[key]) % 86400 != wanted:
        faults.append(f"{' '.join(words[-2:])} was read as {time.strftime('%F %T', time.gmtime(got))}")
verdict(faults)
