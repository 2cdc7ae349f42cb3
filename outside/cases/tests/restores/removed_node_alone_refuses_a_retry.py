"""I302. Ana's message is saved, and she is removed. Her folder is put back from before both. She hears of the removal,
and then nobody. A retry must get the ID or `busy`: a refusal says that nothing was sent. A first try must be refused.
Control: she is only restarted."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
ana, ben, cy = (Node(it, air) for it in ("Ana", "Ben", "Cy"))
g = ben.found("Ops", ana, cy)
ana.stop(), ana.back_up(), ana.start()
request = {"text": "Send the boat", "retry_key": "boat"}
sent = ana.send(g, **request)
need(lambda: ana.state(g, sent) == "saved")
ben.remove(g, ana)
need(lambda: ana.standing(g) == "out")
ana.stop()
if not CONTROL:
    ana.restore()
# The messages then come well after the ledger.
air.delay_s = 0.6
ana.start()
need(lambda: ana.standing(g) == "out")
air.split([ana])
end = time.monotonic() + 45
while (answer := ana.ask("POST", f"/v1/groups/{g}/messages", request))[0] == 429 and time.monotonic() < end:
    time.sleep(0.2)
say(answer)
faults = unless(answer[0] == 429 or answer[1] == {"id": sent}, f"the retry of a saved message gets {answer}")
first = ana.ask("POST", f"/v1/groups/{g}/messages", {"text": "New", "retry_key": "new", "first_try": True})
faults += unless(first[1].get("error") == "not_a_member", f"a first try gets {first}")
typed = ana.cli("send", g, "New", "--retry-key", "typed", "--first-try").stderr
verdict(faults + unless("member" in typed, f"a typed first try gets {typed!r}"))
