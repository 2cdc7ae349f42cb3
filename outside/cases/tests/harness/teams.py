"""Nodes that are in their groups already."""

from .case import HOST, ROOT, need, ok, run
from .node import Node, agree, free_port
from .office import charter, folder_of


def team(name, *nodes):
    """A group of these nodes, in which all have agreed and may write."""
    group = nodes[0].found(name, *nodes[1:])
    need(lambda: agree(group, nodes) and not any(it.view(group)["waiting"] for it in nodes))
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
