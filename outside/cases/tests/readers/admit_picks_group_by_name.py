"""O1. A later roster has a new group, Medics, of people who all have folders. joins.csv has no ID for it, so `group
admit` goes by its name. Dee, who is not listed in it, has a private group of that name. The guide says to run admit
"on one member's node after another". Control: Dee's group has another name."""

import time

from harness.case import CONTROL, HOST, need, ok, show, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Ana", "Ben", "Cruz", "Dee"]}


def roster(**more):
    return "name,address,groups\n" + "".join(
        f"{name},{HOST}:{port[name]},Everyone;{more.get(name, '')}\n" for name in port
    )


ok(charter("create", "Relief"))
ok(provision(roster(), "kit"))
ana, ben, cruz, dee = nodes = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
need(lambda: all(it.is_in("Everyone") for it in nodes))
private = dee.found("Patients" if CONTROL else "medics", cruz)

ok(show(provision(roster(Ana="Medics", Ben="Medics"), "kit2")))
show(ana.cli("group", "admit", "kit2/joins.csv"))
show(dee.cli("group", "admit", "kit2/joins.csv"))
until(lambda: ben.is_in(private), 8)
dee.send(private, "for Cruz alone")
need(cruz.texts)
time.sleep(2)
verdict([f"{it.name} was put in Dee's private group, and reads {it.texts()}" for it in (ana, ben) if it.view(private)])
