"""What the cases of calls for help share."""

from .case import need
from .node import Node, agree


def people(*names, **options):
    return [Node(name, **options) for name in names]


def team(name, *nodes):
    """A group of these, in which all have agreed and may write."""
    group = nodes[0].found(name, *nodes[1:])
    need(lambda: agree(group, nodes) and all(is_ready(it, group) for it in nodes))
    return group


def is_ready(node, group):
    """It is a member, has heard the others since its start, and has nothing left to fetch."""
    view = node.view(group)
    return node.is_in(group) and not (view["waiting"] or view["is_in_doubt"] or view["to_go"] or view["is_request"])


def calls(node):
    return {it["id"]: it for it in node.get("/v1/sos")}


def ringing(node):
    return [it["id"] for it in node.get("/v1/alarms")["ringing"]]


def at(north):
    return {"position": {"lat_e7": north * 10**7, "lon_e7": 0}}


def where(node, call):
    """How far north a node has a call's caller, if anywhere."""
    located = calls(node).get(call, {}).get("located")
    return located and located["location"]["position"]["lat_e7"] // 10**7
