"""I28. After a heal a backlog comes over a thin link. Base taps "Share those too" while it comes, and again whenever
the app offers more. Its page is 400 ms from its node. In the end Relief must have all of it. It is a race.
Control: Base taps only once all has come."""

import time

from harness.air import Air
from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node


class Thin(Air):
    gap_s, free_at = 0, 0

    def next_delay_s(self):
        self.free_at = max(self.free_at, time.monotonic()) + self.gap_s
        return self.free_at - time.monotonic()


air = Thin()
base, relief = NodeWithApp("Base", air), Node("Relief", air)
camp = [Node(n, air) for n in "XYZ"]
g = base.found("River", *camp)
G = f"/v1/groups/{g}"
base.send(g, "The bridge is shut")
air.split(camp)
sent = {camp[n % 3].send(g, f"Report {n} " + "." * 600) for n in range(900)}
base.add(g, relief)
hand(g, base, [relief])
app = App(base, "River")
# As from a paired phone, or through a tunnel.
app.ask("Network.enable")
app.ask("Network.emulateNetworkConditions", offline=False, latency=400, downloadThroughput=-1, uploadThroughput=-1)
air.gap_s = 0.01
air.heal()


def handovers():
    return [it["id"] for it in base.of("accepted") if "handover" in str(it.get("extensions"))]


def rest():
    return [m for h in handovers() for m in base.get(f"{G}/messages/{h}/remainder")["handover"]["messages"]]


if CONTROL:
    need(lambda: sent <= base.ids(), 120)
need(rest)
while rest() or not sent <= base.ids():
    need(rest)
    before = len(handovers())
    app.value(f'import("/js/state.js").then(it => it.go({{ group: "{g}", message: "{handovers()[-1]}" }}))')
    app.press("Share those too")
    app.press("Share")
    until(lambda: len(handovers()) > before, 3)
    say("tapped, with", len(sent & base.ids()), "here")
air.gap_s, got = 0, set()
for h in handovers():
    need(lambda: relief.has(h) and relief.fetch(g, h))
    before = 10000
    while before:
        page = relief.get(f"{G}/messages/{h}/quotes?before={before}")
        got, before = got | {it["message"]["id"] for it in page["quotes"]}, page["earlier"]
lacking = sent - got - relief.ids() - set(rest())
verdict(unless(not lacking, f"{len(lacking)} messages are in no handover, and are not offered"))
