"""I960. A client that leaves its connections open stops the node, under the usual limit of 1,024 descriptors. The
limit is systemd's and a login shell's default, and the packaged service does not raise it. A bot asks `/v1/me` 1,100
times, on a new keep-alive connection each time, and never closes one. The control closes them."""

import http.client
import resource

from harness.case import CONTROL, PROGRAM, ROOT, say, unless, until, verdict
from harness.node import Node
from harness.teams import team

hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
assert hard >= 4096, "this script needs 4,096 descriptors"
buzzer, rung = ROOT / "buzzer", ROOT / "rung"
buzzer.write_text(f"#!/bin/sh\necho $TIDEWATER_ALARM >> {rung}\n")
buzzer.chmod(0o755)
capped = ROOT / "capped"
capped.write_text(f'#!/bin/sh\nulimit -n 1024 && exec "{PROGRAM}" "$@"\n')
capped.chmod(0o755)
desk = Node("Desk", program=capped, flags=["--buzzer", str(buzzer)])
resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
ben, cy = Node("Ben"), Node("Cy")
group = team("River", desk, ben, cy)

held = []
for count in range(1100):
    link = http.client.HTTPConnection(desk.api["url"].removeprefix("http://"), timeout=60)
    try:
        link.request("GET", "/v1/me", headers={"Authorization": "Bearer " + desk.api["token"]})
        link.getresponse().read()
    except OSError:
        say("request", count, "had no answer")
        break
    link.close() if CONTROL else held.append(link)

ben.post("/v1/sos", {})
has_rung = until(rung.exists, 90)
photo = ben.send_file(group, "photo.jpg", b"x" * 100_000)
is_saved = until(lambda: ben.state(group, photo) == "saved", 90)
say("rung:", has_rung, "saved:", is_saved)
for link in held:
    link.close()
faults = unless(has_rung, "the desk rang no SOS") + unless(is_saved, "the desk held no photo")
verdict(faults + unless(CONTROL or len(held) == 1100, "a request had no answer"))
