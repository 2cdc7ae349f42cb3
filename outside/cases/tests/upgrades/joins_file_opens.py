"""0.2.0 made kit2, whose new group `group admit` founded, and kit3, by which Cy joins it. After the upgrade a member
takes kit3's file, and Dee's own group of that name gains nobody. Control: Medics is in the first kit."""

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import admit_with_id, folder_of

old = released("0.2.0")
port = {name: free_port() for name in ("Ana", "Ben", "Dee", "Cy")}


def provision(groups, more, *words):
    rows = [("Ana", groups), ("Ben", groups), ("Dee", "Everyone"), *more]
    (ROOT / "r.csv").write_text("name,address,groups\n" + "".join(f"{n},{HOST}:{port[n]},{g}\n" for n, g in rows))
    ok(run("provision", "r.csv", "--out", *words, program=old))


provision("Everyone;Medics" if CONTROL else "Everyone", [], "kit")
ana, ben, dee = nodes = [Node(data=folder_of("kit", it), port=port[it], program=old) for it in ("Ana", "Ben", "Dee")]
need(lambda: all(it.is_in("Everyone") for it in nodes))
provision("Everyone;Medics;Other", [], "kit2", "--earlier", "kit")
ana.do("group", "admit", "kit2/joins.csv")
need(lambda: ben.is_in("Medics"))
own = dee.found("Medics")
provision("Everyone;Medics;Other", [("Cy", "Medics")], "kit3", "--earlier", "kit2")
for node in nodes:
    node.stop()
for node in nodes:
    node.start(PROGRAM)
cy = Node(data=folder_of("kit3", "Cy"), port=port["Cy"])
show(ana.cli("group", "admit", "kit2/joins.csv"))
for node in dee, ben:
    if CONTROL:
        show(node.cli("group", "admit", "kit3/joins.csv"))
    else:
        admit_with_id(node, "kit3/joins.csv", ben.view("Medics")["id"])
verdict(
    unless(until(lambda: cy.is_in("Medics"), 40), "no node puts Cy into Medics")
    + unless(not dee.lists(own, cy), "Cy is in Dee's private group")
    + unless(len(ana.groups()) == 3, "kit2's file founds its groups again")
)
