"""I973. A browser's node holds a file of mail whole, about three times over, and keeps that memory. The file has 200
MB, where a box's may have 512. It needs the phone's program. In the control an installed node loads it."""

import contextlib
import os
import re
import time
from pathlib import Path

from harness import phone
from harness.case import CONTROL, ROOT, say, unless, verdict
from harness.node import Node
from harness.teams import team

desk, ben, cy = Node("Desk"), Node("Ben"), Node("Cy")
pia = phone.Phone(desk)
group = team("Other", ben, cy)
cy.stop()
for _ in range(10):
    ben.send_file(group, "photo.jpg", os.urandom(200_000))
mail = ben.post("/v1/mail/write")
(ROOT / "big.mail").write_bytes(mail * (200_000_000 // len(mail)))  # Files of mail can be joined.


def peak_mb():
    peaks = []
    for pid in [desk.process.pid] if CONTROL else pia.tabs():
        # A spare one may have ended.
        with contextlib.suppress(OSError):
            peaks += [int(it) >> 10 for it in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())]
    return max(peaks)


time.sleep(2)
before = peak_mb()
if CONTROL:
    say(desk.do("mail", "load", ROOT / "big.mail"))
else:
    pia.value("document.body.append(Object.assign(document.createElement('input'), {type: 'file', id: 'stick'}))")
    field = pia.ask("Runtime.evaluate", expression="document.getElementById('stick')")["result"]["objectId"]
    pia.ask("DOM.setFileInputFiles", files=[str(ROOT / "big.mail")], objectId=field)
    # What *Load a file* does.
    loaded = pia.value(
        "import('/js/node/api.js').then(it => it.api.post('/mail/load', document.getElementById('stick').files[0]))"
    )
    assert loaded["not_for_you"], loaded
grown = peak_mb() - before
say("grown by", grown, "MB")
verdict(unless(grown < 200, f"a file of 200 MB took {grown} MB more"))
