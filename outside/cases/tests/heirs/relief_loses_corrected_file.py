"""I21. Relief is handed a file. Its sender then corrects the caption. Relief's app must still offer the file
somewhere: in the handover, on the correction, or in its dialog. Control: no correction."""

import os

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.handover import correct, hand
from harness.node import Node

a, x, relief = Node("A"), Node("X"), NodeWithApp("Relief")
g = a.found("River", x)
f = a.send_file(g, "plan.pdf", os.urandom(3000), "Plna")
a.add(g, relief)
hand(g, a, [relief])
if not CONTROL:
    c = correct(g, a, f, "Plan for Monday")
    need(lambda: relief.has(c))
app = App(relief, "River")


def is_offered():
    found = until(lambda: app.value('!!document.querySelector(".file button")'), 4)
    say(found, repr(app.value('(document.querySelector("dialog[open]") ?? document.body).innerText')))
    return found


offers = [is_offered()]
if not CONTROL:
    app.value('[...document.querySelectorAll(".bubble")].findLast(it => it.innerText.includes("Monday")).click()')
    need(lambda: app.value('!!document.querySelector("dialog[open]")'), 5)
    offers.append(is_offered())
    app.press("Close")
app.press("Read")
need(lambda: "plan.pdf" in (app.value('document.querySelector("dialog[open]").innerText') or ""), 10)
offers.append(is_offered())
verdict(unless(any(offers), "the app has no way to open or save the handed-over file"))
