"""The fifth promise, for messages: order, and exactly what was sent, exactly once."""

from collections import defaultdict

from .history import epoch_key

EXTRAS = ("urgent", "position", "reply_to")


def shown_in_send_order(history):
    """Each sender's messages are shown in send order, and once"""
    last = {}
    for node, life, event in history.events("shown"):
        if message := history.by_text.get(event.body["content"]["text"]):
            lane = node, life, message.node, message.life, message.group
            before, last[lane] = last.get(lane), message
            yield (not before or before.call["began"] < message.call["began"],
                   f"node {node} (life {life}) was shown {message} after {before}")


def shown_as_sent(history):
    """What is shown was sent: the same ID, sender, group, content and epoch"""
    for node, _, event in history.events("shown"):
        shown = event.body
        message = history.by_text.get(shown["content"]["text"])
        if not message:
            yield False, f"node {node} was shown {shown['id'][:8]}, which no node accepted"
            continue
        sent, epoch = message.call["body"], epoch_key(event.group, shown["epoch"])
        same = (
            (shown["sender"], event.group) == (history.person[message.node], message.group)
            and message.id in (shown["id"], None)
            and message.epoch in (epoch, None)
            and all(shown["content"].get(key) == sent.get(key) for key in EXTRAS)
        )
        yield same, f"node {node} was shown {message} altered, as {shown['id'][:8]}"


def clocks_follow_causes(history):
    """A message's clock is the same everywhere, and above all that its sender had been shown"""
    clocks = {}
    for (node, life), log in history.logs.items():
        highest = defaultdict(lambda: -1)
        for event in log:
            if event.kind in ("shown", "accepted"):
                id_, clock = event.body["id"], event.body["clock"]
                yield clocks.setdefault(id_, clock) == clock, f"{id_[:8]} has two clocks"
                message = history.by_id.get(id_)
                if event.kind == "shown":
                    highest[event.group] = max(highest[event.group], clock)
                elif message and message.life == life:
                    yield (clock > highest[event.group],
                           f"{message} has clock {clock}; node {node} had seen {highest[event.group]}")


def retries_send_nothing_more(history):
    """The same retry key gives the same ID and one message, also after a restart"""
    for call in history.calls("resend"):
        message = history.by_text.get(call["body"]["text"])
        if message and message.id and call["status"] not in (None, 503):
            yield call["reply"] == {"id": message.id}, f"a retry of {message} gave {call['reply']}"
    accepted = defaultdict(list)
    for node, life, event in history.events("accepted"):
        accepted[node, life, event.body["content"]["text"]].append(event.body["id"])
    for text, message in history.by_text.items():
        if message.id and history.kept_disk(message.node, message.life):
            ids = accepted[message.node, message.life, text]
            yield ids == [message.id], f"{message} is in its sender's log {len(ids)} times"
