"""Waiting for nodes to get somewhere."""

import time

# How long to wait for what is promised "eventually". It only ends a run that would hang.
PATIENCE_S = 90


def wait(condition, every_s=0.005):
    """Whether the condition came true in time."""
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every_s)
    return True


def height(node, group):
    """The height of the node's epoch, or 0 if it has none."""
    return (_epoch(node, group) or {"height": 0})["height"]


def in_one_epoch(nodes, group):
    """Whether all these nodes report the same epoch."""
    first = _epoch(nodes[0], group)
    return bool(first) and all(_epoch(node, group) == first for node in nodes[1:])


def _epoch(node, group):
    view = node.client.get(f"/v1/groups/{group}")
    return view and view["epoch"] and view["epoch"]["id"]
