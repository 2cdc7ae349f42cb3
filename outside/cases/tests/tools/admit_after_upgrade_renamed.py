"""H3. 0.2.0 founds a roster's Medics by `group admit`. All upgrade. Its founder changes her name. A third roster adds
Cy. Control: no new name."""

import time

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, say, unless, until, verdict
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
rows = [("Base", "Everyone"), ("Ana", "Everyone;Medics"), ("Ben", "Everyone;Medics")]
provision(rows, old, "kit2", "--earlier", "kit")
ana.do("group", "admit", "kit2/joins.csv")
need(lambda: ben.is_in("Medics"))
for node in nodes:
    node.stop()
for node in nodes:
    node.start(PROGRAM)
if not CONTROL:
    ana.call("PUT", "/v1/me", {"name": "Ana Ruiz"})
time.sleep(8)
say(ana.members("Medics"), ben.members("Medics"))
provision([*rows, ("Cy", "Medics")], PROGRAM, "kit3", "--earlier", "kit2")
cy = Node(data=folder_of("kit3", "Cy"), port=port["Cy"])
for node in ana, ben:
    admit_with_id(node, "kit3/joins.csv", ben.view("Medics")["id"])
verdict(unless(until(lambda: cy.is_in("Medics"), 10), "no node puts Cy into Medics"))
