"""C7. A user leaves and deletes a group while cut off. A message from before the others hear of that arrives while
the group is hidden. An open stream must leave it out, and give it once when a new invitation brings the group back.
Control: the client polls /v1/events instead."""

import json
import subprocess
import threading
import time

from harness.air import Air
from harness.case import CONTROL, PROGRAM, STARTED, need, verdict
from harness.node import Node

air = Air()
base, boat, cara, dan = Node("Base", air), Node("Boat", air), Node("Cara", air), Node("Dan", air)
g, got = base.found("River", boat, cara, dan), []


def follow():
    while CONTROL:
        got.extend(list(cara.events(got[-1]["cursor"] if got else 0)))
        time.sleep(0.05)
    client = subprocess.Popen(
        [PROGRAM, "--data", cara.data, "events", "--follow"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    STARTED.append(client)
    got.extend(map(json.loads, client.stdout))


threading.excepthook = lambda _: None
threading.Thread(target=follow, daemon=True).start()


def shown():
    return [it["what"]["shown"]["content"]["text"] for it in list(got) if "shown" in it["what"]]


dan.stop()  # So Cara's copy may be needed, and stays on her disk.
base.send(g, "before")
need(lambda: shown() == ["before"])
base.deaf_to = boat.deaf_to = {cara.id}  # For a few seconds, what Cara sends is lost.
cara.do("group", "leave", g)
cara.call("DELETE", f"/v1/groups/{g}")
base.send(g, "while hidden", urgent=True)
time.sleep(2)
base.deaf_to = boat.deaf_to = set()
need(lambda: len(base.view(g)["members"]) == 3)
faults = ["the client was given a text of the deleted group"] * ("while hidden" in shown())
base.add(g, cara)
base.send(g, "after")
need(lambda: "after" in shown())
if shown().count("while hidden") != 1:
    faults.append(f"the client's inbox is {shown()}")
verdict(faults)
