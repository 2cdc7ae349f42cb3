"""C3. After `tidewater lost Ana`, the stolen device must not be given a seat by `tidewater direct Ana`, which is what
the refusal of a send tells the user to run. Control: `direct` is not run again."""

from harness.case import CONTROL, need, say, until, verdict
from harness.node import Node

base, boat, ana = Node("Base"), Node("Boat"), Node("Ana")
g = base.found("River", boat, ana)
private = base.do("direct", "Ana")
hello = base.send(private, "hello")
need(lambda: ana.has(hello))
say(base.do("lost", "Ana"))
need(lambda: len(base.view(private)["members"]) == 1 and len(boat.view(g)["members"]) == 2)
say("send:", base.cli("send", private, "SECRET").stderr.strip())
if not CONTROL:
    again = base.cli("direct", "Ana")
    say(f"direct: exit {again.returncode}, stderr {again.stderr!r}")
    if again.returncode == 0:
        until(lambda: ana.view(again.stdout.strip()).get("standing") == "member", 10)
        base.cli("send", again.stdout.strip(), "SECRET")
verdict(
    ["the device that this very node has reported lost is a member again, and has read the message"]
    * bool(until(lambda: "SECRET" in ana.texts(), 8))
)
