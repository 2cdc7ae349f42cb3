"""F1. "Type my position" never reaches anyone while the browser has a fix of its own, however poor. In the control
the browser has none. Needs chromium."""

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, until, verdict

base, boat = NodeWithApp("Base"), NodeWithApp("Boat 1")
group = base.found("River", boat)
app = App(boat, "River", None if CONTROL else {"latitude": 29.95, "longitude": -95.55, "accuracy": 25000})
for words in "Map", "Share where I am", "Share", "Type my position":
    app.press(words)
app.type("29.76, -95.37")
app.press("Share")
assert until(lambda: app.value('!document.querySelector("dialog[open]")')), "the dialog did not take it"
seen = set()


def has_come():
    for member in base.get(f"/v1/groups/{group}/map")["members"]:
        seen.add((member["location"]["position"]["lat_e7"] / 1e7, member["location"]["position"]["lon_e7"] / 1e7))
    return (29.76, -95.37) in seen


verdict(
    []
    if until(has_come, 70)
    else [f"typed 29.76, -95.37 and was told that the groups are told; in 70 s Base saw only {seen}"]
)
