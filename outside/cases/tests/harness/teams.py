"""Nodes that are in their groups already."""

import time

from .case import HOST, ROOT, need, ok, run
from .node import Node, agree, free_port
from .office import charter, folder_of


def people(*names, **options):
    return [Node(name, **options) for name in names]


def settle(group, *nodes):
    need(lambda: agree(group, nodes) and not any(it.view(group)["waiting"] for it in nodes))


def team(name, *nodes):
    """A group of these nodes, in which all have agreed and may write."""
    group = nodes[0].found(name, *nodes[1:])
    settle(group, *nodes)
    return group


def kit_team(rows, words=("--no-admins",)):
    """An organisation's kit from rows of name, office and groups, with all of its nodes started."""
    ok(charter("create", "Relief"))
    ports = {name: free_port() for name, _, _ in rows}
    lines = [f"{name},{HOST}:{ports[name]},{'yes' if office else ''},{groups}\n" for name, office, groups in rows]
    (ROOT / "people.csv").write_text("".join(["name,address,officer,groups\n", *lines]))
    ok(run("provision", "people.csv", "--out", "kit", "--charter", "relief", "--passphrase-file", "words", *words))
    nodes = [Node(data=folder_of("kit", name), port=port) for name, port in ports.items()]
    need(lambda: all(node.is_in(it) for node, row in zip(nodes, rows, strict=True) for it in row[2].split(";")))
    return nodes


def ringing(node):
    return [it["id"] for it in node.get("/v1/alarms")["ringing"]]


def lose_disk(node):
    node.kill()
    node.wipe()
    node.start()


def run_on(nodes, minutes):
    """All run for so long, in leaps of five minutes. They need `shim=True`."""
    for _ in range(minutes // 5):
        for node in nodes:
            node.run_on(300)
        time.sleep(4)
