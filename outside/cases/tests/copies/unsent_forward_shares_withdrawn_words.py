"""Q13. X's forward waits, and becomes unsent by a restore. Meanwhile A has withdrawn the original, which X's node
knows. X sends it anew. J must not get those words. Control: X forwards it again, which is refused."""

from harness.air import Air
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

air = Air()
a, b, x, j = [Node(n, air) for n in "ABXJ"]
g, to = a.found("Ops", b, x), x.found("Other", j, b)
m = a.send(g, "The bridge is safe")
M = f"/v1/groups/{g}/messages/{m}"
need(lambda: x.has(m))
air.split([x])
x.restart()
draft = x.post(M + "/forward", {"to": to})["id"]
x.stop()
x.back_up()
ended = a.post(f"/v1/groups/{g}/messages", a.get(M + "/correction")["withdrawal"])["id"]
x.restore()
air.heal()
x.start()
need(lambda: x.state(to, draft) == "unsent" and x.has(ended))
anew = f"/v1/groups/{to}/unsent/{draft}"
status, sent = x.ask("POST", M + "/forward", {"to": to}) if CONTROL else x.ask("POST", anew)
say(status, sent)
if status == 200:
    need(lambda: j.has(sent["id"]))
verdict(unless("The bridge is safe" not in j.texts(), "J is shown the withdrawn words"))
