"""S5. A node in 230 groups loses its disk, while all members are in reach. All groups and their saved messages must
come back. Control: 190 groups."""

import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node

a, b, c, desk = [Node(name) for name in ("a", "b", "c", "desk")]
groups = [a.found(f"Team {i}", b, c, desk) for i in range(190 if CONTROL else 230)]
sent = {group: a.send(group, f"report {i}") for i, group in enumerate(groups)}
need(lambda: all(a.state(group, sent[group]) == "saved" for group in groups))
time.sleep(15)
desk.kill()
desk.wipe()
desk.start()
if not until(lambda: len(desk.texts()) == len(groups), 90, 1):
    views = desk.get("/v1/groups")
    verdict(
        [
            f"after 90 s {len(views)} of {len(groups)} groups are back, with {len(desk.texts())} messages; "
            f"{sum(it['is_request'] for it in views)} are requests, {sum(it['is_in_doubt'] for it in views)} in doubt"
        ]
    )
verdict([])
