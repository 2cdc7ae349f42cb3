"""I1213. Ben withdraws a message while Ana's node is off. She starts it, and forwards that message to Boats. The
forward waits, since she has heard nobody there yet. She is shown the withdrawal. Ten seconds later Boats comes into
reach, and her node seals and sends the withdrawn words, unmarked. No correction ever follows a forward.

Control: she is shown the withdrawal before she forwards, and is refused."""

import time

from harness.air import Air
from harness.case import CONTROL, need, say, unless, until, verdict
from harness.node import Node

air = Air()
ana, ben, cy, di, ed = [Node(it, air) for it in ("Ana", "Ben", "Cy", "Di", "Ed")]
river, boats = ben.found("River", ana, cy), di.found("Boats", ana, ed)
safe = ben.send(river, "The north bridge is safe")
need(lambda: ana.has(safe))
ana.stop()
draft = ben.get(f"/v1/groups/{river}/messages/{safe}/correction")["withdrawal"]
withdrawal = ben.post(
    f"/v1/groups/{river}/messages", {**{k: v for k, v in draft.items() if v is not None}, "text": "It is not"}
)["id"]
need(lambda: cy.has(withdrawal))
air.split([ana], [di, ed])
ana.start()


def forward():
    return ana.ask("POST", f"/v1/groups/{river}/messages/{safe}/forward", {"to": boats})


status, answer = (None, None) if CONTROL else forward()
air.split([di, ed])
need(lambda: ana.has(withdrawal))
status, answer = forward() if CONTROL else (status, answer)
time.sleep(10)
say(
    "Ana has had the withdrawal for 10 s. Her forward got",
    status,
    "and is",
    status == 200 and ana.state(boats, answer["id"]),
)
assert status != 200 or ana.state(boats, answer["id"]) not in ("sent", "saved")
air.heal()
need(lambda: ana.is_in(boats) and not ana.view(boats)["waiting"])
until(di.texts, 60)
verdict(
    unless(
        "The north bridge is safe" not in di.texts(),
        f"Boats is shown {di.texts()}, sealed after Ana's node had the withdrawal",
    )
)
