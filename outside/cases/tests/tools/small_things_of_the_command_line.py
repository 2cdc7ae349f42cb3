"""I141. `read` must not hand the terminal a mark that reverses text, a position must be read as a map gives it, and two
rows of one name that differ in Phone only must be refused. Control: no mark, plain degrees, and a written no."""

from harness.case import CONTROL, ROOT, need, run, show, unless, verdict
from harness.node import Node

ana = Node("Ana")
g = ana.found("River")
ana.send(g, "Bridge 12" if CONTROL else "Bridge \u202e12")
need(lambda: "Bridge" in ana.cli("read", g).stdout)
faults = unless("\u202e" not in ana.cli("read", g).stdout, "the terminal is given U+202E")
sent = show(ana.cli("send", g, "Here", "--position", "29.76,-95.37" if CONTROL else "geo:29.76,-95.37"))
faults += unless(sent.returncode == 0, "the position is refused")
(ROOT / "r.csv").write_text(f"Name,Phone only,Groups\nAna,x,A\nAna,{'no' * CONTROL},B\n")
verdict(faults + unless(show(run("provision", "r.csv", "--preview")).returncode, "the two rows are one person"))
