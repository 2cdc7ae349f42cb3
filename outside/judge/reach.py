"""Who could hear whom, worked out from the faults alone."""


def could_have_reached(history, call, until):
    """The nodes to which any chain of running nodes can have carried a request by then."""
    reached = {call["node"]}
    for side, down in _networks(history, call["began"], until):
        there = {side[node] for node in reached}
        reached.update(node for node in side if side[node] in there and node not in down)
    return reached


def always_in_reach(history, node, since, until):
    """The nodes that ran on this one's side for all of that time. None did during a hold."""
    if any(hold["t"] < until and since < hold["t"] + hold["seconds"] for hold in history.of("hold")):
        return set()
    near = set(history.person)
    for side, down in _networks(history, since, until):
        near = {other for other in near - down if side[other] == side[node] and node not in down}
    return near


def _networks(history, since, until):
    """Yields each state of the network in that time: every node's side, and who is down."""
    side, down = dict.fromkeys(history.person, ()), set()
    for fault in history.faults:
        if fault["t"] > until:
            break
        if fault["t"] > since:
            yield side, down
        if fault["kind"] == "partition":
            side = {node: tuple(node in nodes for nodes in fault["sides"]) for node in side}
        else:
            down = down | {fault["node"]} if fault["kind"] == "down" else down - {fault["node"]}
    yield side, down
