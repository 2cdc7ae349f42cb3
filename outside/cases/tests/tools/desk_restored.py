"""The desk has only its identity left, and is back in Everyone, which Ana founded. It must seat a roster's phone
there. Control: a plain restart."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import enrol, open_desk, organisation

ana, base = organisation([("Ana", 0, "Everyone"), ("Base", 1, "Everyone")], more="Pia,,,Everyone,yes\n")
time.sleep(12)
base.stop()
if not CONTROL:
    base.wipe()
base.start()
need(lambda: base.is_in("Everyone") and not base.view("Everyone")["is_in_doubt"])
open_desk(base)
pia = enrol(base, "Pia", "--roster", "kit/phones.csv")
verdict(unless(until(lambda: pia.is_in("Everyone"), 40), "the phone gets no group"))
