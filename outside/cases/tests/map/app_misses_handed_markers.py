"""I30. A marker is followed by 200 messages, and all is handed to Relief, who opens the handover in the app. The
marker must be on Relief's map. Control: 199 messages."""

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, unless, until, verdict
from harness.node import Node

base, radio, cook, relief = Node("Base"), Node("Radio"), Node("Cook"), NodeWithApp("Relief")
g = base.found("River", radio, cook)
base.do("map", "mark", g, "29.76,-95.37", "Gas leak", "--symbol", "hazard")
for n in range(199 if CONTROL else 200):
    base.send(g, f"Report {n}")
base.add(g, relief)
base.do("hand-over", g, "Relief", "--hours", "8")
app = App(relief, "River")
app.press("Read them")
need(lambda: "Report 198" in (app.value('document.querySelector("dialog[open]").innerText') or ""))
verdict(unless(until(lambda: relief.markers(g), 15), "the handover is open, and its hazard is not on the map"))
