"""A13. The ICS 309 gives a private message as to everyone. In the control it mentions its reader."""

from harness.case import CONTROL, verdict
from harness.node import Node

base, boat = Node("Base"), Node("Boat")
base.found("River", boat)
person = boat.get("/v1/me")["id"]
private = base.post(f"/v1/people/{person}/direct")["id"]
more = {"mentions": [person]} if CONTROL else {"acknowledge": "everyone"}
base.post(f"/v1/groups/{private}/messages", {"text": "Come in", **more})
log = base.cli("log").stdout
assert "Come in" in log
verdict([] if "Base > Boat" in log and "everyone" not in log.lower() else [f"it is not logged as to Boat: {log}"])
