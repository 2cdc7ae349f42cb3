"""Whom a message is sealed for, and what becomes of a node's epoch and its leaf."""

from collections import defaultdict

from .history import epoch_key
from .seats import replay


def messages_are_sealed_for_those_with_seats(history):
    """A message's epoch lists nobody without a seat, and omits nobody whom its sender had in an earlier one"""
    for _, event, _, possible, listed in replay(history, "delivery"):
        if (message := _sealed_by(history, event)) and message.epoch in history.rosters:
            roster = history.rosters[message.epoch]
            omitted, seatless = listed - roster, roster - possible
            yield not omitted, f"{message} omits nodes {_nodes(history, omitted)}"
            yield not seatless, f"{message} is open to nodes {_nodes(history, seatless)}, who have no seat"


def a_refresh_is_applied_only_with_a_newer_leaf(history):
    """Whenever a refresh is called applied, its starter's epoch lists a newer leaf than when it began"""
    for (node, _), log in history.logs.items():
        serial, began_with = {}, {}
        for event in log:
            if event.kind == "epoch":
                serial[event.group] = event.body["leaf_serial"]
            elif event.kind == "update" and event.body["kind"] == "refresh":
                now = serial.get(event.group, 0)
                before = began_with.setdefault(event.body["id"], now)
                if event.body["state"] == "applied" and event.body["epoch"]:
                    yield now > before, f"node {node} has the same leaf at {event.t:.1f} s, and calls it refreshed"


def nobody_goes_back_to_an_earlier_epoch(history):
    """A node that keeps its disk and its seat only ever enters a higher epoch"""
    for (node, _), log in history.logs.items():
        head = {}
        for event in log:
            if event.kind == "seat" and event.body["person"] == history.person[node]:
                head.pop(event.group, None)
            elif event.kind == "epoch":
                entered = epoch_key(event.group, event.body["id"])
                yield (entered > head.get(event.group, ()), f"node {node} went back at {event.t:.1f} s")
                head[event.group] = entered


def a_node_starts_in_the_epoch_that_it_reported(history):
    """A member that is killed starts again in the last epoch that it reported, or a higher one"""
    heads = defaultdict(dict)
    for entry in history.entries:
        if entry["kind"] == "event":
            head, group, what = heads[entry["node"], entry["life"]], entry["event"]["group"], entry["event"]["what"]
            if "epoch" in what:
                head[group] = epoch_key(group, what["epoch"]["id"])
        elif entry["kind"] == "first_views":
            node, views = entry["node"], {view["id"]: view for view in entry["views"]}
            for group, reported in heads[node, entry["life"]].items():
                if not history.lost_seat(node, group):
                    epoch = views.get(group, {}).get("epoch")
                    yield (bool(epoch) and epoch_key(group, epoch["id"]) >= reported,
                           f"node {node} started at {entry['t']:.1f} s below height {reported[1]} of group {group[:8]}")


def left_out_counts_those_who_cannot_read(history):
    """`left_out` is how many of the reader's members the message's epoch does not list"""
    for node, event, sure, possible, _ in replay(history, "shown"):
        roster = history.rosters.get(epoch_key(event.group, event.body["epoch"]))
        if roster is not None:
            said, least, most = event.body["left_out"], len(sure - roster), len(possible - roster)
            yield (least <= said <= most, f"node {node} says at {event.t:.1f} s that {event.body['id'][:8]} "
                   f"(group {event.group[:8]}) left out {said}, and not {least} to {most}")


def _sealed_by(history, delivery):
    """The message, if this event is the first to give its epoch, in the life that sent it."""
    message = history.by_id.get(delivery.body["id"])
    return message if message and message.sealed is delivery else None


def _nodes(history, people):
    return sorted(history.node[person] for person in people)
