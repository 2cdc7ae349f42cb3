"""O18. Ana's device has been lost and replaced by the guide's steps. A later roster has a new group with Ana first.
Only her old device could found it, so `group admit` must say what to do, and that must work. Control: her device was
never lost."""

from harness.case import CONTROL, HOST, need, ok, show, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision, write_id

port = {name: free_port() for name in ["Ana", "Ben", "Base"]}


def roster(groups, order):
    return "name,address,officer,groups\n" + "".join(
        f"{it},{HOST}:{port[it]},{'yes' if it == 'Base' else 'no'},{groups}\n" for it in order
    )


ok(charter("create", "Relief"))
ok(provision(roster("Everyone", port), "kit"))
ana, ben, base = nodes = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
need(lambda: all(it.is_in("Everyone") for it in nodes))
if not CONTROL:
    ana.stop()
    base.do("lost", "Ana", "--since", "2h")
    ana = Node("new phone")
    ok(ana.cli("org", "enrol", ok(base.cli("org", "certify", ana.card(), "--name", "Ana", "--replaces", "Ana"))))
    need(lambda: ben.cli("group", "confirm", "Everyone", ana.id).returncode == 0)
    need(lambda: ana.is_in("Everyone"))
ok(provision(roster("Everyone;Medics", port), "kit2"))
for node in ana, ben, base:
    said = show(node.cli("group", "admit", "kit2/joins.csv")).stdout
if not CONTROL and "create the group" in said:
    write_id("kit2/joins.csv", ben.found("Medics"))
    ben.do("group", "admit", "kit2/joins.csv")
    need(lambda: base.is_in("Medics"))
verdict(
    []
    if until(lambda: ben.is_in("Medics"), 10)
    else ["nobody gets the group, and Ana's own node is told to run it on Ana's node"]
)
