"""O1. Under 0.2.0 a roster gives Ana and Ben a new group, Medics, which nobody founds. Ben makes a private Medics with
Ana. After the upgrade a roster adds Cy, who must not land in that. Control: the private group has another name."""

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, verdict
from harness.node import Node, free_port
from harness.office import folder_of

old = released("0.2.0")
port = {name: free_port() for name in ("Ana", "Ben", "Cy")}


def provision(rows, program, *words):
    (ROOT / "r.csv").write_text("name,address,groups\n" + "".join(f"{n},{HOST}:{port[n]},{g}\n" for n, g in rows))
    ok(run("provision", "r.csv", "--out", *words, program=program))


provision([("Ana", "All"), ("Ben", "All")], old, "kit")
ana, ben = (Node(data=folder_of("kit", it), port=port[it], program=old) for it in ("Ana", "Ben"))
need(lambda: ben.is_in("All"))
rows = [("Ana", "All;Medics"), ("Ben", "All;Medics")]
provision(rows, old, "kit2", "--earlier", "kit")
own = ben.found("Ward" if CONTROL else "Medics", ana)
ben.stop()
ben.start(PROGRAM)
provision([*rows, ("Cy", "Medics")], PROGRAM, "kit3", "--earlier", "kit2")
show(ben.cli("group", "admit", "kit3/joins.csv"))
verdict(unless(len(ben.members(own)) == 2, "Cy is in the private group"))
