"""U1. Pia's page is never closed. She sends 40 photos in one group and an urgent text in another while Ben is off. Her
phone is awake at the box for 8 s and locked for 14 s, eight times: twice what all of it takes. Ben must find all in
the box. Control: it is awake for those 64 s in one piece."""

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
box.stop()  # She is out in the field.
sent = [pia.send_file(photos, "photo", os.urandom(200_000)) for _ in range(40)]
call = pia.send(river, "Two trapped at the mill", urgent=True)
need(lambda: pia.state(river, call) == pia.state(photos, sent[-1]) == "sent")
box.start()
for wake in range(8):
    time.sleep(8)
    say("wake", wake, "the box has", box.get("/v1/mail")["bag"])
    if not CONTROL:
        pia.sleep(14)
pia.close_page()
ben.start()
ok(show(ben.cli("mail", "exchange")))
has_call = ben.comes_to_read("Two trapped at the mill", 10)
whole = sum(ben.file_state(photos, it) == "whole" for it in sent)
verdict(unless(has_call, "her urgent text is not in the box") + unless(whole == 40, f"only {whole} of 40 photos are"))
