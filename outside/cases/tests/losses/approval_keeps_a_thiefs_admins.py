"""I1077. A thief has the lead Ana's phone, and with the unchanged app makes Ben an admin and unmakes the lead Flo. The
box, which has not heard of the theft, approves the lead Cy. The phone is then revoked, from before the theft. Ben stays
an admin, Flo stays none, and nobody is asked. Control: the box approves Di, who is no lead."""

import time

from harness.box import admins, camp
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node, agree

_, box = camp(["North"])
g = box.view("Boats")["id"]
ana, ben, flo = (box.enrol(Node(), name) for name in ("Ana Ruiz", "Ben Oku", "Flo Diaz"))
need(lambda: agree(g, [box, ana, ben, flo]) and admins(ana, g) == ["Ana Ruiz", "Flo Diaz", "North box"])
time.sleep(10)
stolen_at = time.monotonic()
time.sleep(4)
ana.do("group", "admins", "Boats", "North box", "Ana Ruiz", "Ben Oku")
need(lambda: "Ben Oku" in admins(box, g))
other = box.enrol(Node(), "Di Park" if CONTROL else "Cy Lee")
everyone = [box, ben, flo, other]
need(lambda: agree(g, everyone))
say(box.do("lost", "Ana Ruiz", "--since", f"{round(time.monotonic() - stolen_at)}s"))
need(lambda: not any(it.lists(g, ana) for it in everyone))


def is_asked():
    return any(it.view(g).get("changed_by_lost") for it in everyone)


until(lambda: is_asked() and "Ben Oku" not in admins(box, g), 20)
say("the admins are", admins(box, g), "and the question is", box.view(g).get("changed_by_lost"))
faults = unless("Ben Oku" not in admins(box, g), "the thief's choice, Ben, is still an admin")
verdict(faults + unless(is_asked() or "Flo Diaz" in admins(box, g), "Flo is no admin, and nobody is asked"))
