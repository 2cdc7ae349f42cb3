"""C20. A group is left and deleted while one member is away, and the user is invited again. Its old texts and files
must not be shown again. Control: there is no new invitation."""

import time

from harness.air import Air
from harness.case import CONTROL, need, verdict
from harness.node import Node

air = Air()
base, boat, cara = Node("Base", air), Node("Boat", air), Node("Cara", air)
g = base.found("River", boat, cara)
boat.side = 1
base.do("map", "mark", g, "29.75,-95.36", "OLD: casualty J. Doe", "--symbol", "casualty")
file = base.send_file(g, "OLD.txt", b"OLD bytes")
need(lambda: cara.markers(g) and cara.ask("GET", f"/v1/groups/{g}/messages/{file}/file/bytes")[0] == 200)
cara.do("group", "leave", g)
need(lambda: len(base.view(g)["members"]) == 2)
cara.call("DELETE", f"/v1/groups/{g}")
time.sleep(5)
if not CONTROL:
    base.add(g, cara)
time.sleep(5)
paths = [
    f"/v1/groups/{g}/map",
    f"/v1/groups/{g}/map/export?format=kml",
    f"/v1/groups/{g}/messages/{file}/file/bytes",
    "/v1/events",
    "/v1/events/search",
    "/v1/log",
    "/v1/app/search?text=old",
    f"/v1/app/conversations/{g}/export",
]
verdict(
    [
        f"{it.replace(g, 'G').replace(file, 'M')} gives what was deleted"
        for it in paths
        if "OLD" in str(cara.ask("GET", it))
    ]
)
