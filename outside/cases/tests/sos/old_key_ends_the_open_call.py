"""I1144. River keeps messages for an hour. Ana's first call is closed, and expires. During her second she loses her
disk, and her client repeats the first key. The second must go on ringing. Control: a restart for the lost disk."""

import time

from harness.case import CONTROL, need, unless, until, verdict
from harness.sos import calls, is_ready, people, ringing, team
from harness.teams import lose_disk

nodes = ana, ben, cy = people("Ana", "Ben", "Cy", shim=True)
g = team("River", ben, ana, cy)
ben.do("group", "keep", "River", "1h")
time.sleep(3)
first = ana.post("/v1/sos", {"retry_key": "one"})["id"]
need(lambda: first in calls(ben) and first in calls(cy))
ben.call("DELETE", f"/v1/sos/{first}")
need(lambda: not calls(ana) and not calls(cy))
for _ in range(12):
    for node in nodes:
        node.run_on(600)
        node.groups()
    time.sleep(1)
time.sleep(5)
second = ana.post("/v1/sos", {"retry_key": "two"})["id"]
need(lambda: second in ringing(cy))
time.sleep(10)
ana.restart() if CONTROL else lose_disk(ana)
need(lambda: ana.is_in(g))
ana.post(f"/v1/groups/{g}/accept")
need(lambda: is_ready(ana, g) and second in calls(ana))
ana.post("/v1/sos", {"retry_key": "one"})
until(lambda: not ringing(cy), 25)
verdict(unless(ringing(cy), "nobody has closed Ana's open call, and nothing rings at Cy's"))
