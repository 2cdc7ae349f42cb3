"""Y1. Base's node is off while an urgent message is sent in its app. Ana's node is restored meanwhile. Base's starts.
The message leaves only now, so Ana can't have seen it: it must ring. Control: Ana's node is only restarted."""

import time

from harness.browser import App, NodeWithApp
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

base, ana, cy = NodeWithApp("Base"), Node("Ana"), Node("Cy")
g = base.found("River", ana, cy)
app = App(base, "River")
base.api_at = base.api["url"].removeprefix("http://")
ana.stop()
ana.back_up()
base.kill()
app.value('document.querySelector(".composer textarea").focus()')
app.ask("Input.insertText", text="Leave the valley")
app.press("Urgent")
app.value('document.querySelector(".composer textarea").form.requestSubmit()')
time.sleep(5)
if not CONTROL:
    ana.restore()
ana.start()
time.sleep(5)
base.start()
need(lambda: "Leave the valley" in ana.texts())
assert ana.of("shown")[-1]["content"]["urgent"]
time.sleep(1)
[it] = ana.get("/v1/app/conversations")
say({k: v for k, v in it.items() if "count" in k})
verdict(unless(it["earlier_count"] == 0, "a new urgent message is filed as from before the loss, and does not ring"))
