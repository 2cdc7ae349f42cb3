"""What docs/ promise of an organisation, its lost devices, admins and expiry."""

from collections import defaultdict

from .history import MAX_MEMBERS

# What the clients must have seen in each story. Messages go by their place in the order of sending.
STORIES = {
    "names": {
        "has the signed name": True, "colleague": {"role": "medic", "is_officer": False}, "officer": True,
        "stranger": None, "a colleague's group is a request": False,
        "another's enrolment": "not_your_certificate", "a member's revocation": "not_an_officer",
    },
    "theft": {
        "only Ann and Bo are left": True, "Bo has heard": True, "the name is back": True,
        "the thief got": [["shown", 0]], "the puppet got the last": False,
        "Cy is the one wronged": True, "Cy came back unasked": False, "Cy is back": True,
    },
    "replacement": {
        "offered": True, "the officer confirmed it": False, "groups before": [], "history": [0, 1, 2],
        "in the other group": False,
    },
    "first strike": {"without a warrant": "no_warrant", "both are back": True, "Bo reads": True, "the thief got": []},
    "admins": {
        "another's choice": "not_yours_to_choose", "the stray's join": {"refused": "not_an_admin"},
        "the wiped knows the admin": True, "the three agree": True,
        "a member's join, removal and keep": ["not_an_admin"] * 3,
        "the claim is shown": True, "the admin's node ends it": True, "open again": True,
    },
    "expiry": {
        "held just before its time": [[0, 1]] * 3, "held afterwards": [[0]] * 3, "told": [True] * 3,
        "the absent one got": [0, 2],
    },
}


def _as_told(history, name):
    for story in history.of("story"):
        if story["name"] == name:
            for fact, wanted in STORIES[name].items():
                yield story["seen"][fact] == wanted, f"{fact}: {story['seen'][fact]}, and not {wanted}"


def only_signed_names_are_verified(history):
    """Only what the organisation signed is verified, and only an officer can revoke"""
    yield from _as_told(history, "names")


def a_theft_is_undone(history):
    """A revocation puts out the thief and its puppet, shuts the history to the thief, and seats nobody unasked"""
    yield from _as_told(history, "theft")


def a_replacement_takes_a_members_word(history):
    """A replacement gets the seat and the history, in order, only where a member confirms it"""
    yield from _as_told(history, "replacement")


def a_first_strike_is_undone_on_a_warrant(history):
    """If a thief has removed everyone, a victim with a warrant takes the group back"""
    yield from _as_told(history, "first strike")


def only_admins_add_and_remove(history):
    """Where admins are chosen only they add and remove; a claim is answered; without them the group is open"""
    yield from _as_told(history, "admins")


def messages_expire_in_their_time(history):
    """A message is kept for the time that it was written with, and then erased everywhere"""
    yield from _as_told(history, "expiry")


def a_revocation_reaches_and_binds_everyone(history):
    """Under load a revocation reaches every node and ends the key's seats; nothing is sealed for it after `lost`"""
    for call in history.calls("revoke"):
        [lost] = call["people"]
        for entry in history.of("membership"):
            known = [device["person"] for device in (entry["organisation"] or {}).get("lost", ())]
            yield lost in known, f"node {entry['node']} never heard of the revocation"
        yield any(old == lost for _, old in history.heirs), "no member could confirm a replacement"
        for group, views in history.views().items():
            for node in history.members()[group]:
                yield lost not in views[node]["epoch"]["roster"], f"node {node} lists it in group {group[:8]}"
        told = defaultdict(lambda: float("inf"))
        for node, life, event in reversed(history.events("lost")):
            told[node, life, event.group] = event.t
        for message in history.by_id.values():
            if message.epoch and message.call["began"] > told[message.node, message.life, message.group]:
                yield lost not in history.rosters.get(message.epoch, ()), f"{message} is open to the lost device"


def no_group_is_too_large(history):
    """No epoch has more than 500 members"""
    for (group, height, _), roster in history.rosters.items():
        yield len(roster) <= MAX_MEMBERS, f"height {height} of group {group[:8]} has {len(roster)}"
