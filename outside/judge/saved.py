"""The first promise: what "saved" means, and that nothing saved or accepted is lost."""

from .reach import could_have_reached


def saved_means_two_holders(history):
    """"Saved" is said only once two other members of the epoch can have the message"""
    for message in history.by_id.values():
        if report := message.saved:
            holders = set(report.body["holders"]) - {history.person[message.node]}
            holders &= history.rosters.get(message.epoch, holders)
            reached = could_have_reached(history, message.call, report.t)
            holders = sorted(history.node[person] for person in holders)
            yield (len(reached.intersection(holders)) >= 2,
                   f"{message} was saved with holders {holders}; it can have reached {sorted(reached)}")


def lost_with_their_disk(history):
    """The sealed messages that were never saved, and that nobody has had since their sender's disk was lost."""
    held = {event.body["id"] for kind in ("shown", "ahead", "late", "accepted")
            for node, life, event in history.events(kind) if history.kept_disk(node, life)}
    return [message for message in history.by_id.values() if message.epoch and not message.saved
            and not history.kept_disk(message.node, message.life) and message.id not in held]


def owed_messages_are_shown(history):
    """Every member of its epoch reads a saved message, or one whose sender kept its disk"""
    shown = {(node, event.body["id"]) for node, life, event in history.events("shown")
             if history.kept_disk(node, life)}
    ahead = {(node, event.body["id"]) for node, life, event in history.events("ahead")
             if history.kept_disk(node, life)}
    lost, views = lost_with_their_disk(history), history.views()

    def is_behind_a_lost_one(reader, message):
        """Its turn never comes, so it is read under the mark."""
        if (reader, message.id) not in ahead:
            return False
        last = max((it.call["began"] for it in history.by_id.values() if (reader, it.id) in shown
                    and (it.node, it.group) == (message.node, message.group)), default=-1)
        return any(
            (it.node, it.group) == (message.node, message.group) and last < it.call["began"] < message.call["began"]
            and history.may_read(reader, it.group, history.rosters.get(it.epoch, ())) for it in lost)

    for message in history.by_id.values():
        if not message.epoch or not (message.saved or history.kept_disk(message.node, message.life)):
            continue
        if message.epoch not in history.rosters:
            yield False, f"{message} is under an epoch that no node entered"
        for person in history.rosters.get(message.epoch, ()):
            reader = history.node[history.heirs.get((message.group, person), person)]
            if reader != message.node and reader not in history.revoked:
                standing = views[message.group].get(reader, {}).get("standing", "unaware of it")
                yield ((reader, message.id) in shown or is_behind_a_lost_one(reader, message),
                       f"node {reader} (life {history.last_life[reader]}, now {standing}) was never "
                       f"shown {message}, which is {message.state} at height {message.epoch[1]}")


def accepted_messages_end_well(history):
    """An accepted message ends saved, unless its sender lost its seat or its group is too small"""
    too_small = set()
    for message in history.by_id.values():
        if not history.kept_disk(message.node, message.life):
            continue
        if message.epoch and len(history.rosters.get(message.epoch, ())) < 3:
            too_small.add((message.node, message.group))
        if message.state == "unsent":
            fine = history.lost_seat(message.node, message.group)
        else:
            small = (message.node, message.group) in too_small
            fine = message.state == "saved" or (message.state == "sent" and small)
        yield fine, f"the last word on {message} is {message.state}"


def saved_is_final(history):
    """"Saved" is never taken back"""
    for message in history.by_id.values():
        if message.saved:
            yield message.state == "saved", f"{message} went from saved to {message.state}"


def own_messages_come_back(history):
    """A wiped or restored node gets its own saved messages back"""
    back = {(node, event.body["id"]) for node, life, event in history.events("accepted")
            if history.kept_disk(node, life)}
    for message in history.by_id.values():
        if message.saved and not history.kept_disk(message.node, message.life):
            yield (message.node, message.id) in back, f"node {message.node} never got back its {message}"
