"""I1137. An order, a marker, the brief and an SOS have all ended. Ana's earlier backup is put back out of reach. Her
node must give none of them as confirmed. Control: a restart in the place of the restore."""

from harness.air import Air
from harness.case import CONTROL, need, verdict
from harness.sos import at, calls, is_ready, people, team

air = Air()
ana, ben, cy = people("Ana", "Ben", "Cy", air=air)
g = team("River", ben, ana, cy)
base = f"/v1/groups/{g}"
sos, order = cy.post("/v1/sos", {})["id"], ben.send(g, "Cross the north bridge", acknowledge="everyone")
marker = ben.send(g, "Landing", **at(1), extensions=[{"marker": {"symbol": "place"}}])
brief = ben.pin(g, "Meet at the school")
need(lambda: ana.has(brief) and sos in calls(ana) and sos in calls(ben))
ana.stop()
ana.back_up()
ana.start()
ben.call("DELETE", f"/v1/sos/{sos}")
ben.post(f"{base}/messages/{order}/call-off", {"text": "It is down"})
ben.send(g, "Flooded", extensions=[{"unmark": {"of": marker}}])
last = ben.pin(g, "Meet at the church")
need(lambda: ana.has(last) and is_ready(ana, g))
ana.stop()
if not CONTROL:
    ana.restore()
air.split([ana])
ana.start()
lists = {
    "the closed SOS": (sos, calls(ana).values()),
    "the order that is called off": (order, ana.get("/v1/orders")),
    "the marker that is off": (marker, ana.get(base + "/map")["markers"]),
    "the replaced brief": (brief, ana.get(base + "/brief")["pins"]),
}
listed = [(name, it) for name, (one, some) in lists.items() for it in some if it["id"] == one]
verdict([f"{name} is given as confirmed" for name, it in listed if not it.get("is_unconfirmed")])
