"""Under 0.2.0 a second roster has Ben, listed first, found Medics with Ana. She once founded a group of her own under
that name. All upgrade, and a third roster adds Cy, who must get the one and not the other. Control: she has no such
group, and is listed first."""

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import admit_with_id, folder_of

old = released("0.2.0")
port = {name: free_port() for name in ("Base", "Ana", "Ben", "Cy")}


def provision(rows, program, *words):
    (ROOT / "r.csv").write_text("name,address,groups\n" + "".join(f"{n},{HOST}:{port[n]},{g}\n" for n, g in rows))
    ok(run("provision", "r.csv", "--out", *words, program=program))


provision([(it, "Everyone") for it in ("Base", "Ana", "Ben")], old, "kit")
base, ana, ben = nodes = [Node(data=folder_of("kit", it), port=port[it], program=old) for it in ("Base", "Ana", "Ben")]
need(lambda: all(it.is_in("Everyone") for it in nodes))
own = ana.found("Ward" if CONTROL else "Medics", base)
ana.do("group", "rename", own, "Patients")
first, second = (ana, ben) if CONTROL else (ben, ana)
rows = [("Base", "Everyone"), (first.name, "Everyone;Medics"), (second.name, "Everyone;Medics")]
provision(rows, old, "kit2", "--earlier", "kit")
ok(show(first.cli("group", "admit", "kit2/joins.csv")))
need(lambda: second.is_in("Medics"))
for node in nodes:
    node.stop()
for node in nodes:
    node.start(PROGRAM)
provision([*rows, ("Cy", "Medics")], PROGRAM, "kit3", "--earlier", "kit2")
cy = Node(data=folder_of("kit3", "Cy"), port=port["Cy"])
(ROOT / "kit3/joins.csv").rename(ROOT / "joins.csv")
for node in ana, ben:
    admit_with_id(node, "joins.csv", ben.view("Medics")["id"])
verdict(
    unless(until(lambda: cy.is_in("Medics"), 40), "no node puts Cy into Medics")
    + unless(not ana.lists(own, cy), "Cy is in Ana's private group")
)
