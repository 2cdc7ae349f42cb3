"""I1133. Ana's SOS is closed. She loses her disk, and her client repeats the request with the same `retry_key`. That
must give the same ID, and ring nobody. Control: a restart in the place of the lost disk."""

from harness.case import CONTROL, need, unless, verdict
from harness.sos import calls, is_ready, people, ringing, team

ana, ben, cy = people("Ana", "Ben", "Cy")
g = team("River", ben, ana, cy)
sos = ana.post("/v1/sos", {"retry_key": "hold-1"})["id"]
need(lambda: sos in calls(ben))
ben.call("DELETE", f"/v1/sos/{sos}")
last = ben.send(g, "She is safe")
need(lambda: ana.has(last) and cy.has(last))
ana.stop()
if not CONTROL:
    ana.wipe()
ana.start()
need(lambda: ana.is_in(g))
ana.post(f"/v1/groups/{g}/accept")
need(lambda: is_ready(ana, g) and ana.has(last))
again = ana.post("/v1/sos", {"retry_key": "hold-1"})["id"]
over = ana.send(g, "Over")
need(lambda: cy.has(over))
verdict(unless(again == sos, "the same key has given another ID") + unless(not ringing(cy), "Cy is rung again"))
