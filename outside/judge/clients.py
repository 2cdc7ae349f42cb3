"""What docs/api.md promises a client beside its inbox: waits, messages out of turn, roll calls and requests."""

from .epochs import CONVERGENCE_S
from .history import epoch_key

# These count from when the reader could reach a holder, since a client can't see a message come.
# An urgent one is promised within 2 s of coming, and is given the ten seconds of a heal to come in.
AHEAD_S = 30
URGENT_AHEAD_S = CONVERGENCE_S + 2


def a_node_that_starts_alone_seals_nothing(history):
    """After a start a message waits until a member is heard, and is not for someone whom the disk forgot removing"""
    for story in history.of("lone_start"):
        yield isinstance(story["alone"], dict), f"with nobody in reach the message was {story['alone']}"
        yield story["read"], "the witness never read it"
        yield not story["leaked"], "the removed member read it"


def messages_behind_a_gap_are_offered_and_then_shown(history):
    """A message whose predecessor is out of reach is offered `ahead`, and later shown in its turn"""
    for story in history.of("gap"):
        yield story["apart"] == [["ahead", 1]], f"during the split the reader got {story['apart']}"
        yield (story["healed"] == [["ahead", 1], ["shown", 0], ["shown", 1]],
               f"in the end the reader had got {story['healed']}")


def offers_come_in_time(history):
    """It is offered within 30 s of a holder coming into reach, or 12 s if it is urgent"""
    for story in history.of("gap"):
        yield (story["seconds"] <= (URGENT_AHEAD_S if story["urgent"] else AHEAD_S),
               f"it took {story['seconds']:.1f} s; urgent: {story['urgent']}")


def a_message_from_a_backup_comes_late(history):
    """A message that is sealed again is `late` for a reader of later ones, and is shown to nobody twice"""
    for story in history.of("leftover"):
        yield isinstance(story["state"], dict), f"before anyone was passed over the message was {story['state']}"
        yield story["names_only_the_holder"], "`unheard` was not just the member who was cut off"
        yield story["joiner"] == [["shown", 1], ["late", 0]], f"the joiner got {story['joiner']}"
        yield story["holder"] == [["shown", 0], ["shown", 1]], f"the first reader got {story['holder']}"


def offers_are_true_and_for_the_roster(history):
    """What is `ahead` or `late` under load was sent, and to this reader; nothing honest is `unreadable`"""
    for kind in ("ahead", "late"):
        for node, _, event in history.events(kind):
            message = history.by_text.get(event.body["content"]["text"])
            roster = history.rosters.get(epoch_key(event.group, event.body["epoch"]), ())
            name = f"node {node}'s {kind} event at {event.t:.1f} s"
            yield bool(message) and message.id in (event.body["id"], None), f"{name} is of nothing that was sent"
            yield history.may_read(node, event.group, roster), f"{name} is of an epoch that does not list it"
    for node, _, event in history.events("unreadable"):
        yield False, f"node {node} could not open a message at {event.t:.1f} s"


def roll_calls_are_true(history):
    """A roll call says who has a message, who lacks it and who can't read it; an acknowledgement outlasts a kill"""
    apart = {"reached": ["near"], "missing": ["far"], "left_out": ["joiner"],
             "acknowledged": [], "awaited": ["far", "near"]}
    healed = {"reached": ["far", "near"], "missing": [], "left_out": ["joiner"],
              "acknowledged": ["near"], "awaited": ["far"]}
    for story in history.of("roll_call"):
        yield story["apart"] == apart, f"during the split it said {story['apart']}"
        yield story["healed"] == healed, f"after the heal it said {story['healed']}"
        yield story["events"] == ["near"], f"the sender's `acknowledged` events were of {story['events']}"


def a_strangers_group_is_a_request(history):
    """A stranger's group is a request until accepted or written in; one that is declined or blocked is not kept"""
    for story in history.of("requests"):
        for step in ("stranger", "restarted"):
            yield story[step], f"{step}: it was not a request"
        for step in ("accepted", "acquaintance", "written_in"):
            yield not story[step], f"{step}: it was a request"
        for step in ("declined", "blocked"):
            yield story[step], f"{step}: the node kept the group"
