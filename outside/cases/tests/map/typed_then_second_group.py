"""H1. Boat shares with River and types a position. It then shares with Medics too, with a good GPS. Medics must see
it. Control: nothing typed."""

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, say, unless, until, verdict

base, boat = NodeWithApp("Base"), NodeWithApp("Boat 1")
g, h = base.found("River", boat), base.found("Medics", boat)
app = App(boat, "River", {"latitude": 29.95, "longitude": -95.55, "accuracy": 5})
for words in "Map", "Share where I am", "Share":
    app.press(words)
if not CONTROL:
    app.press("Type my position")
    app.type("29.76, -95.37")
    app.press("Share")
app.press("Medics")
if "Share where I am" not in app.value("document.body.innerText"):
    app.press("Map")
for words in "Share where I am", "Share":
    app.press(words)
r = until(lambda: base.get(f"/v1/groups/{h}/map")["members"], 70, 1)
say(r, boat.ask("GET", "/v1/location"), repr(app.value("document.body.innerText")[-600:]))
verdict(unless(r, "Medics has no position after 70 s"))
