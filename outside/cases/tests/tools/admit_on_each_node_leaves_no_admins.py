"""I1079. A later roster has a new group of two newcomers and two earlier people, of whom Base is marked as its admin.
`group admit` is run "on one member's node after another until each group is done": on Oz's, Nia's and Base's. The last
two call it done, and the group has no admins. Control: Nia's node, which founded it, comes first."""

from harness.box import admins
from harness.case import CONTROL, HOST, ROOT, need, ok, run, say, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of, organisation

base, ben = organisation([("Base", 1, "All"), ("Ben", 0, "All")])
ports = {it: free_port() for it in ("Nia", "Oz")}
rows = "".join(f"{name},{HOST}:{port},,Boats,\n" for name, port in ports.items())
rows += "Base,,yes,All;Boats,Boats\nBen,,,All;Boats,\n"
(ROOT / "later.csv").write_text("name,address,officer,groups,admin\n" + rows)
show(run("provision", "later.csv", "--out", "kit2", "--charter", "relief", "--passphrase-file", "words"))
nia, oz = (Node(data=folder_of("kit2", name), port=port) for name, port in ports.items())
need(lambda: nia.is_in("Boats") and oz.is_in("Boats"))
for node in (nia, oz, base) if CONTROL else (oz, nia, base):
    ok(show(node.cli("group", "admit", "kit2/joins.csv")))
    need(lambda: all(len(it.members("Boats")) == 4 and it.is_in("Boats") for it in (base, ben, nia, oz)))
until(lambda: admins(ben, "Boats") == ["Base"], 15)
found = admins(ben, "Boats")
say("Ben removes Base:", ben.cli("group", "remove", "Boats", "Base").stderr.strip() or "done")
verdict(unless(found == ["Base"], f"the admins are {found}"))
