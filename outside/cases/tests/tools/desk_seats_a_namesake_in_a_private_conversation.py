"""I974. A walk-in, Zed Zo, is enrolled into Boats, and writes privately to the desk's node. A second person of that
name is approved with `--again`, as the desk advises. He must not be put in that private conversation. 0.4.0 asks for
--group. Control: the first is on the roster (Ben Oku)."""

from harness.box import camp
from harness.case import CONTROL, need, say, unless, verdict
from harness.node import Node

name, words = ("Ben Oku", []) if CONTROL else ("Zed Zo", ["--group", "Boats"])
key, box = camp(["North"])
first = box.enrol(Node(), name, *words)
need(lambda: first.is_in("Boats"))
dm = first.do("direct", box.id)
first.send(dm, "hello")
need(lambda: box.is_in(dm) and "hello" in box.texts())
try:
    second = box.enrol(Node(), name, "--again")
except AssertionError as refusal:
    assert "give --group" in str(refusal), refusal
    verdict([])
say(second.approval)
need(lambda: second.is_in("Boats"))
has_read = any(first.send(dm, f"private {n}") and second.comes_to_read(f"private {n}", 4) for n in range(3))
verdict(unless(not has_read, f"another person reads the private conversation, whose members are {box.members(dm)}"))
