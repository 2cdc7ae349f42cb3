"""I309. The sync of Ben's message fails, and his disk stays full. A client connects to the stream meanwhile, and again
whenever that ends. Once there is room it must get every event that the log has. Control: the write fails, and not the
sync."""

import json
import threading
import urllib.request

from harness.case import CONTROL, need, unless, verdict
from harness.disk import ONLY_THE_STORES, SYNCS, WRITES, FrailNode
from harness.node import Node

ana, ben, cy = Node("Ana"), FrailNode("Ben"), Node("Cy")
g = ana.found("River", ben, cy)
ben.fail(WRITES if CONTROL else SYNCS)
assert ben.ask("POST", f"/v1/groups/{g}/messages", {"text": "mine"})[0] == 503
ben.fail(WRITES | ONLY_THE_STORES)
need(lambda: ben.ask("GET", "/v1/events?after=0")[0] == 200)
given = []


def follow():
    headers = {"Authorization": "Bearer " + ben.api["token"]}
    while True:
        url = f"{ben.api['url']}/v1/events/stream?after={given[-1]['cursor'] if given else 0}"
        try:
            with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as stream:
                for line in stream:
                    if line.startswith(b"data:"):
                        given.append(json.loads(line[5:]))
        except OSError:
            continue


threading.Thread(target=follow, daemon=True).start()
need(lambda: len(given) >= len(list(ben.events())))
ben.fail(0)
ana.send(g, "later")
need(lambda: "later" in json.dumps(given), 60)
cursors = [it["cursor"] for it in given]
skipped = [it for it in ben.events() if it["cursor"] < cursors[-1] and it["cursor"] not in cursors]
verdict(unless(not skipped, f"the stream has skipped {str(skipped)[:200]}"))
