"""I964. The app can't make a log on a node that is in over 1,523 groups, as a box of the brief's size is. The control
has 1,400 groups."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, until, verdict

box = NodeWithApp("Box")
with ThreadPoolExecutor(16) as pool:
    groups = list(pool.map(lambda n: box.found(f"Team {n}"), range(1400 if CONTROL else 1600)))
box.send(groups[0], "The bridge is out")
assert "The bridge is out" in box.do("log")
app = App(box, "Help and tools")
app.press("Log of the shift")
need(lambda: app.value("document.querySelectorAll('dialog[open] input[name=groups]').length") == len(groups))
app.value("document.querySelector('dialog[open] form > button').click()")


def words():
    return app.value("document.querySelector('dialog[open]').innerText")


until(
    lambda: "The bridge is out" in words() or app.value("!!document.querySelector('dialog[open] .problem')?.innerText"),
    90,
    1,
)
time.sleep(1)
problem = app.value("document.querySelector('dialog[open] .problem')?.innerText")
say(len(groups), "groups")
verdict(
    unless(
        "The bridge is out" in words() or "founded" in words() or not problem,
        f"the dialog has no log, and says {problem!r}",
    )
)
