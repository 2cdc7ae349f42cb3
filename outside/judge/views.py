"""What a node answers when asked, held against its events and against other nodes."""

from collections import defaultdict

# `durable_by` is in whole milliseconds, and may be rounded either way.
ROUNDING_MS = 1
# How far the clocks of two machines may differ, beyond what their clients have seen them differ.
CLOCK_ERROR_MS = 50


def answers_match_events(history):
    """Asked about a message or an update, a node says what its last event said"""
    words = {event.body["id"]: event.body for node, life, event in history.events("update")
             if history.kept_disk(node, life)}
    for entry in history.of("answers"):
        for id_, delivery in entry["deliveries"].items():
            message, state = history.by_id[id_], delivery and delivery["state"]
            yield state == message.state, f"{message} is {state}, but {message.state} in the log"
        for update in entry["updates"]:
            logged = words.get(update["id"], {}).get("state")
            yield (update["state"] == logged, f"node {entry['node']}'s update {update['id'][:8]} "
                   f"is {update['state']}, but {logged} in the log")


def nothing_is_left_waiting(history):
    """In the end no member has messages to fetch, holds its own back, or calls anyone a flooder"""
    views = history.views()
    for group, members in history.members().items():
        for node in members:
            view = views[group][node]
            left = {key: view[key] for key in ("to_go", "waiting", "flooding", "shortage") if view[key]}
            yield not left, f"node {node} ends with {left} in group {group[:8]}"


def conversations_have_one_order(history):
    """A conversation has the log's messages in their one order, also after its index is lost"""
    for entry in history.of("answers"):
        node, logged = entry["node"], defaultdict(dict)
        for event in history.logs[node, entry["life"]]:
            if event.kind in ("shown", "ahead", "late", "accepted", "dated"):
                logged[event.group].setdefault(event.body["id"], {}).update(event.body)
        for group, messages in logged.items():
            listed = entry["conversations"].get(group, [])
            yield (listed == _in_order(messages.values()),
                   f"node {node} lists {len(listed)} messages of group {group[:8]}, which are not "
                   f"the {len(messages)} of its log in their order")


def _in_order(messages):
    """Their IDs. Each counts at the highest clock of all that its sender wrote up to it."""
    highest, places = defaultdict(int), []
    keys = ("sender", "steady_unix_s", "clock", "id")
    for sender, steady, clock, id_ in sorted([it[key] for key in keys] for it in messages):
        highest[sender] = max(highest[sender], clock)
        places.append((highest[sender], sender, steady, clock, id_))
    return [id_ for *_, id_ in sorted(places)]


def safety_numbers_match(history):
    """Two people see the same safety number, which no other pair has"""
    numbers, pairs = {}, {}
    for entry in history.of("answers"):
        for person, number in entry["safety_numbers"].items():
            pair = sorted((entry["node"], history.node[person]))
            yield numbers.setdefault(tuple(pair), number) == number, f"nodes {pair} differ"
            yield pairs.setdefault(number, pair) == pair, f"nodes {pair} and {pairs[number]} share one"


def events_are_dated_truly(history):
    """`durable_by` is not after the client got the event, nor before the request that caused it"""
    lags = _clock_lags(history)
    for entry in history.of("event"):
        if (durable := entry.get("durable_by")) is not None:
            name = f"node {entry['node']}'s event {entry['event']['cursor']}"
            yield durable <= entry["wall_ms"] + ROUNDING_MS, f"{name} is dated in the future"
            if message := _shown_in(history, entry):
                here, there = history.machine(entry["node"]), history.machine(message.node)
                allowed = ROUNDING_MS if here == there else CLOCK_ERROR_MS + lags[here, there]
                yield durable + allowed >= message.call["wall_ms"], f"{name} is dated before {message}"


def _clock_lags(history):
    """How far one machine's clock is certainly behind another's: its client got a message "before" it was sent.

    Both of those times are the clients' own, so no word of a node's widens what it is allowed.
    """
    lags = defaultdict(int)
    for entry in history.of("event"):
        if message := _shown_in(history, entry):
            pair = history.machine(entry["node"]), history.machine(message.node)
            lags[pair] = max(lags[pair], message.call["wall_ms"] - entry["wall_ms"])
    return lags


def _shown_in(history, entry):
    shown = entry["event"]["what"].get("shown")
    return shown and history.by_text.get(shown["content"]["text"])


def nobody_honest_is_accused(history):
    """No honest sender is said to have signed twins, also after a restore or a wipe"""
    for node, _, event in history.events("twins"):
        yield False, f"node {node} accused node {history.node.get(event.body['sender'])} at {event.t:.1f} s"
    for survey in history.of("survey"):
        for group, views in history.views(survey).items():
            for node, view in views.items():
                yield not view["two_faced"], f"node {node} calls someone two-faced in group {group[:8]}"
