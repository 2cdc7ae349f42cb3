"""G2. A marker and an order are withdrawn between `lost` and `group confirm`. The replacement is given both, as
current. Control: they are withdrawn before `lost`."""

import json
import time

from harness.case import CONTROL, need, ok, show, verdict
from harness.office import confirm, organisation, replace

base, ana, ben = organisation([("Base", 1, "Ops"), ("Ana", 0, "Ops"), ("Ben", 0, "Ops")])
g = base.view("Ops")["id"]
marker = json.loads(ben.do("--json", "map", "mark", g, "29.75,-95.36", "Safe crossing"))["id"]
order = ben.send(g, "cross the bridge", acknowledge="mentioned", mentions=[ana.id])
assert ana.comes_to_read("cross the bridge", 30)
time.sleep(4)
ana.kill()


def withdraw():
    for it in marker, order:
        ben.do("withdraw", g, it, "gone " + it)
    assert base.comes_to_read("gone " + order)


if CONTROL:
    withdraw()
base.do("lost", "Ana", "--since", "1s")
need(lambda: not ben.lists(g, ana))
if not CONTROL:
    withdraw()
new = replace(base, ana)
confirm(ben, g, new)
assert new.comes_to_read("cross the bridge")
time.sleep(12)
assert "Safe crossing" not in ben.do("map", "show", g)
verdict(
    ["the withdrawn marker is on the replacement's map"] * ("Safe crossing" in ok(show(new.cli("map", "show", g))))
    + ["it acknowledges the cancelled order"] * (show(new.cli("acknowledge", g, order)).returncode == 0)
)
