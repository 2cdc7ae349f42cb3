"""Y5. Base hands over some of the plan's messages, as the API allows, and withholds one. One more comes after a heal.
The app offers to share that 1. The withheld one must not go too. Control: the remainder is posted as the API lists
it."""

from harness.air import Air
from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, verdict
from harness.handover import hand, quotes
from harness.node import Node

air = Air()
base, radio, relief = NodeWithApp("Base", air), Node("Radio", air), Node("Relief", air)
g = base.found("River", radio)
G = f"/v1/groups/{g}"
base.send(g, "The safe house is at 12")
m = base.send(g, "The bridge is shut")
need(lambda: radio.has(m))
air.split([radio])
late = radio.send(g, "The dam has broken")
base.add(g, relief)
h = hand(g, base, [relief], messages=[m])
air.heal()
need(lambda: base.has(late))
if CONTROL:
    base.post(G + "/handovers", base.get(f"{G}/messages/{h}/remainder")["handover"])
else:
    app = App(base, "River")
    app.press("Share those too")
    say(repr(app.value('document.querySelector("dialog[open]").innerText')))
    app.press("Share")
[h2] = need(
    lambda: [it["id"] for it in relief.of("shown") if it["id"] != h and "handover" in str(it.get("extensions"))]
)
relief.fetch(g, h2)
say(quotes(g, relief, h2))
verdict(unless("The safe house is at 12" not in quotes(g, relief, h2), "the withheld message was shared"))
