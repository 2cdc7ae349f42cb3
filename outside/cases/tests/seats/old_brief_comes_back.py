"""C9. A member is out while the brief is changed 17 times, and is added again. They, and every later joiner, must end
with the current brief alone. Control: 16 changes."""

import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
g = base.found("River", boat, cara)
base.do("brief", g, "Staging is at the school")
need(lambda: cara.brief(g))
cara.do("group", "leave", g)
need(lambda: cara.id not in base.view(g)["epoch"]["roster"])
for n in range(16 if CONTROL else 17):
    base.do("brief", g, f"The school is flooded. Staging is at site {n}")
current = base.brief(g)
base.add(g, cara)
need(lambda: current[0] in cara.brief(g))
dan = Node("Dan")
base.add(g, dan)
need(lambda: current[0] in dan.brief(g))
time.sleep(20)
verdict(
    [
        f"{it.name}'s brief is {it.brief(g)}, and the group's is {current}"
        for it in (base, boat, cara, dan)
        if it.brief(g) != current
    ]
)
