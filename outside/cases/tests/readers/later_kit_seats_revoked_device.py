"""O3. The organisation's key revokes Ana's stolen device. A later kit from the same charter folder lists that device
in joins.csv, and `group admit` on the new team's node seats it. Control: the new team has been in reach of Base
first."""

import time

from harness.case import CONTROL, HOST, ROOT, need, ok, show, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Base", "Ana", "Cruz", "Dee"]}


def row(name, officer, groups):
    return f"{name},{HOST}:{port[name]},{officer},{groups}\n"


def start(kit, name):
    return Node(data=folder_of(kit, name), port=port[name])


head = "name,address,officer,groups\n" + row("Base", "yes", "South")
ok(charter("create", "Relief"))
ok(provision(head + row("Ana", "no", "South"), "kit"))
base, ana = start("kit", "Base"), start("kit", "Ana")
need(lambda: ana.is_in("South"))
ana.stop()  # Stolen.
ok(base.cli("org", "take", ok(charter("revoke", "Ana", "--since", "2h"))))
need(lambda: base.members("South") == ["Base"])
if not CONTROL:
    base.stop()  # The north camp has no link to the south yet.

ok(
    show(
        provision(
            head + row("Cruz", "yes", "North") + row("Dee", "no", "North") + row("Ana", "no", "South;North"), "kit2"
        )
    )
)
cruz, dee = start("kit2", "Cruz"), start("kit2", "Dee")
need(lambda: dee.is_in("North"))
time.sleep(5)
if (ROOT / "kit2/joins.csv").exists():
    show(cruz.cli("group", "admit", "kit2/joins.csv"))
ana.start()  # The thief switches it on.
until(lambda: ana.is_in("North"), 15)
cruz.send(cruz.view("North")["id"], "the convoy leaves at six")
need(lambda: dee.texts())
verdict([f"the revoked device reads {ana.texts()}"] if until(ana.texts, 5) else [])
