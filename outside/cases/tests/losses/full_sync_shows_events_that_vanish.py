"""W9. One sync at Ben fails with ENOSPC, as on a thin or copy-on-write volume, and the disk stays full. A client and
the app read meanwhile. Then the power goes. The client's cursor must still be good, and the draft that was kept
before must be there. Control: the write fails, and not the sync."""

import time

from harness.case import CONTROL, need, say, unless, verdict
from harness.disk import ONLY_THE_STORES, SYNCS, WRITES, FrailNode
from harness.node import Node

ana, ben, cy = Node("Ana"), FrailNode("Ben"), Node("Cy")
g = ana.found("River", ben, cy)
ben.call("PUT", f"/v1/app/conversations/{g}/draft", {"text": "draft"})
time.sleep(8)
ben.fail(WRITES if CONTROL else SYNCS)
assert ben.ask("POST", f"/v1/groups/{g}/messages", {"text": "mine"})[0] == 503
ben.fail(WRITES | ONLY_THE_STORES)
need(lambda: ben.ask("GET", "/v1/events?after=0")[0] == 200)
seen = list(ben.events())
ben.get("/v1/app/conversations")
say("last event:", str(seen[-1])[:200])
ben.cut()
ben.start()
status = ben.ask("GET", f"/v1/events?after={seen[-1]['cursor']}")[0]
verdict(
    unless(status == 200, f"events that were given are gone, and the client's cursor gets {status}")
    + unless(ben.get("/v1/app/conversations")[0]["draft"], "the draft is gone")
)
