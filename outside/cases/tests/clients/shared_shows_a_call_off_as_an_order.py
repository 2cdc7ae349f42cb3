"""I962. `tidewater shared` prints an admin's call-off as an order, with no word that it cancels anything. Ben orders
"Enter the school". Ana, an admin, calls that off with the reason "The school, north wing", and hands over to a
relief. The control reads the same handover in the relief's export."""

from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node
from harness.teams import team

ana, ben, cy, relief = Node("Ana"), Node("Ben"), Node("Cy"), Node("Relief")
group = team("River", ana, ben, cy)
ana.call("PUT", f"/v1/groups/{group}/admins", {"admins": [ana.id]})
need(lambda: ben.view(group)["authority"]["admins"] and not ben.view(group)["waiting"])
order = ben.send(group, "Enter the school", acknowledge="everyone")
need(lambda: ana.has(order))
ana.do("withdraw", group, order, "The school, north wing")
ana.add(group, relief)
handover = ana.do("hand-over", group, "Relief", "--hours", "1")
assert relief.fetch(group, handover)
text = relief.get(f"/v1/app/conversations/{group}/export").decode() if CONTROL else relief.do("shared", group, handover)
say(text)
assert "north wing" in text
verdict(
    unless(any(it in text.upper() for it in ("CALLS OFF", "WITHDRAW", "CANCEL")), "the call-off reads as a live order")
)
