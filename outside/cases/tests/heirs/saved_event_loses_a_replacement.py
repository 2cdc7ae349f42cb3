"""Q8. A's message is saved by B and by C's replacement. The event says so in the stream. Read again from the log it
must be the same, with two holders. Control: C's own device comes back, and is not replaced."""

import json
import threading
import urllib.request

from harness.case import CONTROL, need, say, unless, verdict
from harness.office import confirm, organisation, replace

o, a, b, c = organisation([("O", True, ""), ("A", False, "Ops"), ("B", False, "Ops"), ("C", False, "Ops")])
g = a.view("Ops")["id"]
first = a.send(g, "First")
need(lambda: a.state(g, first) == "saved")
c.kill()
m, streamed = a.send(g, "The bridge is out"), []


def follow():
    headers = {"Authorization": "Bearer " + a.api["token"]}
    for line in urllib.request.urlopen(
        urllib.request.Request(a.api["url"] + "/v1/events/stream?after=0", headers=headers)
    ):
        if line.startswith(b"data:"):
            streamed.append(json.loads(line[5:]))


def holders(events):
    said = [it["what"]["delivery"] for it in events if "delivery" in it["what"]]
    return [[p[:6] for p in it["holders"]] for it in said if (it["id"], it["state"]) == (m, "saved")]


threading.Thread(target=follow, daemon=True).start()
if CONTROL:
    c.start()
else:
    o.post("/v1/organisation/revocations", {"person": c.id, "age_s": 0})
    confirm(a, g, replace(o, c))
need(lambda: holders(streamed))
a.restart()
logged, now = holders(a.events()), a.get(f"/v1/groups/{g}/messages/{m}")
say("stream", holders(streamed), "log", logged, "GET", now["state"], len(now["holders"]))
verdict(
    unless(logged == holders(streamed), "the event has changed")
    + unless(len(logged[0]) >= 2 and len(now["holders"]) >= 2, "it is called saved with one holder")
)
