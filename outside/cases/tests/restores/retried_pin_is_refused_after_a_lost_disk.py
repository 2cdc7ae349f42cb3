"""I1076. In each of three groups Ben pins a brief with a retry key, and it is saved. Then he is unmade as an admin in
the first, the second gets its first admins, and he is removed from the third. He loses his disk, gets the pins back,
and repeats each request. Each must give the same ID. Control: the three groups do not change."""

import time

from harness.case import CONTROL, need, verdict
from harness.node import Node

ana, ben, cy = [Node(it) for it in ("Ana", "Ben", "Cy")]
unmade, later, removed = groups = [ana.found(it, ben, cy) for it in ("unmade", "first admins", "removed")]
REQUEST = {"text": "Use the north road", "retry_key": "pin-1", "extensions": [{"pin": {"replaces": []}}]}


def choose(g, *admins):
    ana.call("PUT", f"/v1/groups/{g}/admins", {"admins": [it.id for it in admins]})
    need(lambda: all(len(it.view(g)["authority"]["admins"]) == len(admins) for it in (ben, cy)))


choose(unmade, ana, ben)
choose(removed, ana, ben)
pins = {g: ben.post(f"/v1/groups/{g}/messages", REQUEST)["id"] for g in groups}
need(lambda: all(ben.state(g, pins[g]) == "saved" and cy.brief(g) for g in groups))
if not CONTROL:
    choose(unmade, ana)
    choose(later, ana, ben)
    ana.remove(removed, ben)
    need(lambda: ben.standing(removed) == "out")
ben.stop(), ben.wipe(), ben.start()
need(lambda: all(ben.view(g) and ben.has(pins[g]) and not ben.view(g)["is_in_doubt"] for g in groups))
time.sleep(3)
answers = {g: ben.ask("POST", f"/v1/groups/{g}/messages", REQUEST) for g in groups}
assert all(it[0] != 429 for it in answers.values()), "the node is still busy"
verdict(
    f"in the group '{ana.view(g)['name']}' the retry gives {status} {answer.get('error', answer)}"
    for g, (status, answer) in answers.items()
    if answer != {"id": pins[g]}
)
