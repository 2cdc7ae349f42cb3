"""I572. With 0.2.0, B acknowledges A's order, A is removed, and B says "unable". All upgrade, in one group by way of
0.3.0, and A is added again. A's roll call must have B as unable. Control: all of it with this program."""

from harness.case import CONTROL, PROGRAM, need, released, unless, until, verdict
from harness.node import Node


def faults_by_way_of(versions: list[str]) -> list[str]:
    first, *later = [PROGRAM if CONTROL else released(it) for it in versions] + [PROGRAM]
    a, b, c, d = nodes = [Node(f"{name}{len(versions)}", program=first) for name in "ABCD"]
    group = c.found("Ops", a, b, d)
    order = a.send(group, "Go north", acknowledge="everyone")
    at = f"/v1/groups/{group}/messages/{order}"
    need(lambda: order in b.ids())
    b.post(at + "/acknowledge")
    need(lambda: a.of("acknowledged"))
    c.call("DELETE", f"/v1/groups/{group}/members/{a.id}")
    need(lambda: a.standing(group) == "out" and not b.lists(group, a))
    unable = b.post(at + "/unable", {"text": "No fuel"})["id"]
    need(lambda: b.state(group, unable) == "saved")
    for program in later:
        for node in nodes:
            node.stop()
            node.start(program)
    c.add(group, a)
    has_come = until(lambda: b.id in a.post(at + "/roll-call")["unable"], 60)
    return unless(has_come, f"by way of {versions}, the roll call lacks B's latest answer")


verdict(faults_by_way_of(["0.2.0"]) + faults_by_way_of(["0.2.0", "0.3.0"]))
