"""I941. Ana gives an order, and calls it off. She then asks for its correction, and sends that.
The node must take its own draft, or offer none. Control: she withdraws the order instead."""

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

ana, ben = Node("Ana"), Node("Ben")
messages = f"/v1/groups/{(g := ana.found('River', ben))}/messages"
order = ana.send(g, "Go north", acknowledge="everyone")
need(lambda: order in ben.ids("shown"))
if CONTROL:
    end = ana.post(messages, ana.get(f"{messages}/{order}/correction")["withdrawal"])["id"]
else:
    end = ana.post(f"{messages}/{order}/call-off", {"text": "The road is shut"})["id"]
need(lambda: end in ben.ids("shown"))
status, answer = ana.ask("GET", f"{messages}/{order}/correction")
if status == 200:
    status, answer = ana.ask("POST", messages, {**answer["correction"], "text": "Go south"})
verdict(unless(status in (200, 409), f"her correction gets {status} {answer}"))
