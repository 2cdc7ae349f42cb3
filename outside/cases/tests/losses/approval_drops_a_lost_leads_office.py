"""I1078. The lead Ana loses her phone. The box reports it and approves her new one as its replacement. Before a member
has confirmed that, the box approves the next in its queue, the lead Flo. Ana's replacement is then confirmed, and is no
admin. Control: the next in the queue is Di, who is no lead."""

import time

from harness.box import admins, camp
from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node, agree
from harness.office import confirm

_, box = camp(["North"])
g = box.view("Boats")["id"]
ana, ben = (box.enrol(Node(), name) for name in ("Ana Ruiz", "Ben Oku"))
need(lambda: agree(g, [box, ana, ben]) and admins(ben, g) == ["Ana Ruiz", "North box"])
ana.kill()
time.sleep(2)
box.do("lost", "Ana Ruiz", "--since", "1s")
need(lambda: not box.lists(g, ana))
new = box.enrol(Node(), "Ana Ruiz", "--replaces", "Ana Ruiz")
other = box.enrol(Node(), "Di Park" if CONTROL else "Flo Diaz")
need(lambda: agree(g, [box, ben, other]))
confirm(ben, g, new)
everyone, leads = [box, ben, other, new], sorted(["Ana Ruiz", "North box"] + ["Flo Diaz"] * (not CONTROL))
need(lambda: agree(g, everyone))
until(lambda: all(admins(it, g) == leads for it in everyone), 20)
say("Ana pins:", new.cli("brief", "Boats", "Stay on channel 6").stderr.strip() or "done")
verdict([f"at {it} the admins are {admins(it, g)}" for it in everyone if admins(it, g) != leads])
