"""U1. Pia has only a phone, and shares two groups with Ben, who is off. She sends 40 photos in one, and stays until
the box has them all. Later she opens the app, sends one urgent text in the other group, and keeps it open for 10 s,
six times. Ben must find the text in the box. Control: she had sent 2 photos."""

import os
import time

from harness.case import CONTROL, need, ok, say, show, unless, verdict
from harness.node import Node
from harness.phone import Phone

box, ben = Node("Box"), Node("Ben")
pia = Phone(box)
photos, river = sorted([ben.found("One", pia), ben.found("Two", pia)])  # Groups are written in the order of their IDs.
ben.do("mail", "use", box.card())
time.sleep(3)
ben.stop()
for _ in range(2 if CONTROL else 40):
    last = pia.send_file(photos, "photo", os.urandom(200_000))
need(lambda: pia.state(photos, last) == "sent")
time.sleep(3)
need(
    lambda: pia.get("/v1/mail")["carriers"][0]["state"] == "visited" and box.get("/v1/mail")["bag"]["used_s_ago"] > 3,
    150,
)
say("the box has", box.get("/v1/mail")["bag"])
pia.close_page()
for wake in range(6):
    pia.open_page()
    need(lambda: pia.ask("GET", "/v1/me")[0] == 200)
    if wake == 0:
        call = pia.send(river, "Two trapped at the mill", urgent=True)
    need(lambda: pia.ask("DELETE", "/v1/unheard") and pia.state(river, call) == "sent")
    time.sleep(10)
    say(
        "wake", wake, "the box has", box.get("/v1/mail")["bag"], [it["state"] for it in pia.get("/v1/mail")["carriers"]]
    )
    pia.close_page()
ben.start()
ok(show(ben.cli("mail", "exchange")))
verdict(
    unless(ben.comes_to_read("Two trapped at the mill", 10), "after a minute at the box, her one text is not in it")
)
