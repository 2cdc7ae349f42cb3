"""The fourth promise: who can't read a message."""

from collections import defaultdict

from .history import epoch_key
from .reach import always_in_reach

# A new life answers for a removal after this long in reach, or if it has never been out of reach.
IN_REACH_S = 10


def removed_members_are_shut_out(history):
    """What a node seals after it knows of a removal neither lists nor reaches the removed"""
    shown = {(node, event.body["id"])
             for kind in ("shown", "ahead", "late") for node, _, event in history.events(kind)}
    withdrawn = {(call["node"], call["group"], *call["people"]) for call in history.calls("withdraw")}
    for (node, life), log in history.logs.items():
        for id_, epoch, removed in _sealings(log):
            message = history.by_id.get(id_)
            if not message or (message.node, message.life) != (node, life):
                continue
            for person in removed:
                if (node, message.group, person) not in withdrawn:
                    reader = history.node[person]
                    listed, read = person in history.rosters.get(epoch, ()), (reader, id_) in shown
                    yield (not listed and not read,
                           f"{message} followed node {reader}'s removal: {listed=}, {read=}")


def _sealings(log):
    """Yields each own message's ID and epoch, and who was out from its acceptance to its sealing."""
    seats, out, unsealed = defaultdict(dict), defaultdict(set), {}
    for event in log:
        body, group = event.body, event.group
        if event.kind == "seat":
            person = body["person"]
            seats[group, person][body["generation"]] = body["state"]
            if "standing" in seats[group, person].values():
                out[group].discard(person)
                for at, people in unsealed.values():
                    if at == group:
                        people.discard(person)
            elif body["state"] == "removed":
                out[group].add(person)
        elif event.kind == "accepted":
            unsealed[body["id"]] = group, set(out[group])
        elif event.kind == "delivery" and body["epoch"] and body["id"] in unsealed:
            yield body["id"], epoch_key(group, body["epoch"]), unsealed.pop(body["id"])[1]


def own_removal_takes_effect_at_once(history):
    """Once a removal is answered, that node's next messages are closed to the removed"""
    seated = defaultdict(list)
    for node, life, event in history.events("seat"):
        if event.body["state"] == "standing":
            seated[node, life, event.group, event.body["person"]].append(event.t)
    withdrawn = {(call["node"], call["group"], *call["people"]) for call in history.calls("withdraw")}
    for call in history.calls("remove"):
        node, life, group, [person] = call["node"], call["life"], call["group"], call["people"]
        if call["status"] != 200 or (node, group, person) in withdrawn:
            continue
        if any(t > call["began"] for t in seated[node, life, group, person]):
            continue
        for message in history.by_id.values():
            later = message.call["began"] >= call["t"]
            if later and message.epoch and (message.node, message.life, message.group) == (node, life, group):
                yield (person not in history.rosters.get(message.epoch, ()),
                       f"{message} is open to node {history.node[person]}, removed at {call['t']:.1f} s")


def new_lives_answer_for_removals(history):
    """A restored or wiped node in reach of a member that knows of a removal seals nothing past it"""
    members = history.members()
    joins = [(call["group"], person) for call in history.calls("join") for person in call["people"]]
    joins += history.founder.items()
    born = {(entry["node"], entry["life"]): entry["t"] for entry in reversed(history.of("started"))}
    words = defaultdict(lambda: defaultdict(list))
    for node, life, event in history.events("seat"):
        # Only the simple case is judged: a first and only seat, whose end stands.
        person, group = event.body["person"], event.group
        gone = history.node[person] not in members[group] and joins.count((group, person)) == 1
        if gone and node in members[group] and history.kept_disk(node, life):
            words[group, person][node].append(event)
    for message in history.by_id.values():
        if message.life and message.epoch:
            since = max(born[message.node, message.life], message.call["began"] - IN_REACH_S)
            near = always_in_reach(history, message.node, since, message.sealed.t) - {message.node}
            for (group, person), by_node in words.items():
                if group == message.group and near & _witnesses(by_node, since):
                    yield (person not in history.rosters.get(message.epoch, ()),
                           f"{message} is open to node {history.node[person]}")


def _witnesses(words, at):
    """The nodes that held at this time a removal that stands, given each node's words on one seat.

    A node that is out drops a removal which the group refuses, and reports the seat again. The seat
    may then end by someone else's removal, which does not make the first one stand.
    """
    def held(events):
        authors = set()
        for event in events:
            authors = authors | {event.body["by"]} if event.body["state"] == "removed" else set()
        return authors

    standing = set().union(*map(held, words.values()))
    return {node for node, events in words.items()
            if held(event for event in events if event.t < at) & standing}


def only_the_roster_reads(history):
    """Nobody is shown a message whose epoch does not list them"""
    for node, _, event in history.events("shown"):
        roster = history.rosters.get(epoch_key(event.group, event.body["epoch"]))
        if roster is not None:
            yield history.may_read(node, event.group, roster), f"node {node} was shown {event.body['id'][:8]}"


def only_the_removed_are_marked(history):
    """`after_removal` marks only messages whose sender lost a seat"""
    marked = {(history.node[event.body["sender"]], event.group)
              for _, _, event in history.events("shown") if event.body["after_removal"]}
    for node, group in marked:
        yield history.lost_seat(node, group), f"node {node} was never removed from {group[:8]}"
