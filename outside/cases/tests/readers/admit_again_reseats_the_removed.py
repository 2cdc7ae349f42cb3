"""O2. `group admit` founds a roster's new group. Ben is removed from it for cause, and it is renamed. The same file
is run again, as the guide allows: it founds a second Medics, with Ben in it. Control: no rename."""

import time

from harness.case import CONTROL, HOST, need, ok, show, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Ana", "Ben", "Cruz"]}


def roster(groups):
    return "name,address,groups\n" + "".join(f"{name},{HOST}:{port[name]},{groups}\n" for name in port)


ok(charter("create", "Relief"))
ok(provision(roster("Everyone"), "kit"))
ana, ben, cruz = nodes = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
need(lambda: all(it.is_in("Everyone") for it in nodes))
ok(provision(roster("Everyone;Medics"), "kit2"))
ok(show(ana.cli("group", "admit", "kit2/joins.csv")))
need(lambda: all(it.is_in("Medics") for it in nodes))
ana.do("group", "remove", "Medics", "Ben", "--for-cause")
need(lambda: cruz.members("Medics") == ["Ana", "Cruz"])
if not CONTROL:
    cruz.call("PUT", f"/v1/groups/{cruz.view('Medics')['id']}/name", {"name": "Medics North"})
    need(lambda: ana.view("Medics North"))
show(ana.cli("group", "admit", "kit2/joins.csv"))
time.sleep(4)
show(cruz.cli("send", "Medics", "Ben must not read this"))
time.sleep(4)
show(cruz.cli("group", "list"))
verdict(
    [f"Ben was removed for cause, is in a second Medics, and reads {ben.texts()}"]
    if ben.texts() or len(ana.groups()) > 2
    else []
)
