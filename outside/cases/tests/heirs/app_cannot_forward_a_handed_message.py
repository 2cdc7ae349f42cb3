"""I161. Relief is handed a message, and has another group. Its app must offer to forward the message, beside it or
after a tap on it. Control: Relief was in from the start."""

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import hand
from harness.node import Node

BUBBLE = '[...document.querySelectorAll(".bubble")].findLast(it => it.innerText.includes("The bridge is shut"))'
BUTTONS = '[...document.querySelectorAll("dialog[open] button")].map(it => it.ariaLabel ?? it.textContent).join()'

a, x, j, relief = Node("A"), Node("X"), Node("J"), NodeWithApp("Relief")
relief.found("Air", j)
g = a.found("River", *([x, relief] if CONTROL else [x]))
a.send(g, "The bridge is shut")
if not CONTROL:
    a.add(g, relief)
    hand(g, a, [relief])
app = App(relief, "River")
if not CONTROL:
    app.press("Read")
need(lambda: app.value(f"!!{BUBBLE}"))
app.value(f"{BUBBLE}.click()")
is_offered = until(lambda: "Forward" in app.value(BUTTONS), 10)
say("buttons:", app.value(BUTTONS))
verdict(unless(is_offered, "the app has no way to forward the message"))
