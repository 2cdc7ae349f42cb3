"""C14. A request that was taken, and is repeated with its retry key, must give the same ID: a 4xx says that nothing
was sent. Control: nothing happens between the two tries."""

from harness.case import CONTROL, need, verdict
from harness.node import Node

base, boat, cara = Node("Base"), Node("Boat"), Node("Cara")
g, other = base.found("River", boat, cara), base.found("Medical", boat, cara)
faults = []


def twice(what, path, body, meanwhile):
    first = boat.ask("POST", path, body)
    assert first[0] == 200, first
    need(lambda: cara.has(first[1]["id"]))
    if not CONTROL:
        meanwhile()
    if (second := boat.ask("POST", path, body)) != first:
        faults.append(f"{what}: it was sent and read as {first[1]['id'][:8]}, and its retry gives {second}")


def correct(id):
    new = base.do("correct", g, id, "Gate 9")
    need(lambda: boat.has(new))


def leave():
    cara.do("group", "leave", private)
    need(lambda: len(boat.view(private)["members"]) == 1)


note, order = base.send(g, "Gate 4"), base.send(g, "Go to gate 4", acknowledge="everyone")
need(lambda: boat.has(order))
twice("forward", f"/v1/groups/{g}/messages/{note}/forward", {"to": other, "retry_key": "f"}, lambda: correct(note))
twice(
    "unable", f"/v1/groups/{g}/messages/{order}/unable", {"text": "No fuel", "retry_key": "u"}, lambda: correct(order)
)
private = boat.do("direct", "Cara")
need(lambda: cara.view(private).get("standing") == "member")
twice("private message", f"/v1/groups/{private}/messages", {"text": "Bye", "retry_key": "d"}, leave)
verdict(faults)
