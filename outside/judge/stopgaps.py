"""Whom a message is sealed for: stopgaps, which only their senders report, and `left_out`."""

from .history import epoch_key
from .seats import replay

SEALABLE_S = 30


def stopgaps_list_those_with_seats(history):
    """A stopgap lists its author's members, and omits or adds nobody for whoever seals under it"""
    made = set()
    for node, event, sure, possible, head in replay(history, "stopgap", "delivery"):
        if event.kind == "stopgap":
            stopgap = epoch_key(event.group, event.body["id"])
            # Later, the author may be taking up its old one as anyone else would.
            if event.body["author"] == history.person[node] and stopgap not in made:
                made.add(stopgap)
                differ = (sure - history.stopgaps[stopgap]) | (history.stopgaps[stopgap] - possible)
                yield not differ, f"node {node}'s {_name(stopgap)} is wrong about nodes {_nodes(history, differ)}"
        elif (message := _sealed_by(history, event)) and message.epoch in history.stopgaps:
            roster = history.rosters[message.epoch]
            omitted, seatless = (head & sure) - roster, roster - possible
            yield not omitted, f"{message} omits nodes {_nodes(history, omitted)}"
            yield not seatless, f"{message} is open to nodes {_nodes(history, seatless)}, who have no seat"


def nobody_enters_a_stopgap(history):
    """A stopgap is never entered, committed on, or named as the epoch that carried out an update"""
    parents = {event.body.get("parent") for _, _, event in history.events("epoch")}
    named = {epoch_key(event.group, event.body["epoch"])
             for _, _, event in history.events("update") if event.body["epoch"]}
    for stopgap in history.stopgaps:
        yield stopgap not in history.entered, f"{_name(stopgap)} was entered"
        yield stopgap[2] not in parents, f"{_name(stopgap)} was committed on"
        yield stopgap not in named, f"{_name(stopgap)} is said to have carried out an update"


def stopgaps_are_announced_by_their_senders(history):
    """A `stopgap` event comes before a node seals under it, only then, and is good for 30 s"""
    for (node, life), log in history.logs.items():
        announced, awaited = {}, {}
        for event in log:
            if event.kind == "stopgap":
                stopgap = epoch_key(event.group, event.body["id"])
                yield event.group not in awaited, f"node {node} sealed nothing before {_name(stopgap)}"
                announced.setdefault(stopgap, event.t)
                awaited[event.group] = stopgap
            elif event.kind == "delivery" and event.body["epoch"]:
                epoch, message = epoch_key(event.group, event.body["epoch"]), _sealed_by(history, event)
                # A restored node also seals the messages that waited in its backup.
                if awaited.get(event.group) == epoch:
                    del awaited[event.group]
                if message and event.group in awaited:
                    yield False, f"{message} is not under {_name(awaited.pop(event.group))}"
                if message and epoch in history.stopgaps:
                    yield epoch in announced, f"node {node} did not announce the stopgap of {message}"
                    age = message.call["began"] - announced.get(epoch, event.t)
                    yield age <= SEALABLE_S, f"{message} is under a stopgap that was {age:.1f} s old"
        if history.kept_disk(node, life):
            for stopgap in awaited.values():
                yield False, f"node {node} announced {_name(stopgap)}, and sealed nothing under it"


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


def _name(stopgap):
    group, _, hash_ = stopgap
    return f"stopgap {hash_[:8]} (group {group[:8]})"


def _nodes(history, people):
    return sorted(history.node[person] for person in people)
