"""`identity backup` must not wait a minute for a node that is paused. Control: it runs."""

import signal
import time

from harness.case import CONTROL, unless, verdict
from harness.node import Node

ana = Node("Ana")
if not CONTROL:
    ana.process.send_signal(signal.SIGSTOP)
began = time.monotonic()
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ana.process.send_signal(signal.SIGCONT)
verdict(unless(time.monotonic() - began < 55, "it waited for the node"))
