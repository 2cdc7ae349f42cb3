"""The fifth promise, for updates: none is dropped, and the last word on each is true."""

from collections import defaultdict

from . import fallen
from .history import MAX_MEMBERS, epoch_key
from .reach import could_have_reached


def updates_are_accounted_for(history):
    """Every update ends applied, or refused for a true reason"""
    words = _last_words(history)
    for call, group, id_ in _started(history):
        node, report = call["node"], words.get(id_)
        state = report and report["state"]
        name = f"node {node}'s {call['op']} {id_[:8]} (group {group[:8]}, at {call['t']:.1f} s)"
        if state == "applied":
            yield _carried_out(history, call, group, report), f"{name} is applied, but not done"
        elif state == {"refused": "starter_lost_seat"}:
            yield history.lost_seat(node, group), f"{name} is {state}, but it kept its seat"
        elif state == {"refused": "already_done"}:
            yield _had_rival(history, group, call, report), f"{name} is {state}, but by nobody"
        elif state == {"refused": "group_full"}:
            yield group in history.filled_groups, f"{name} is {state}, but no epoch had {MAX_MEMBERS} members"
        else:
            yield False, f"the last word on {name} is {state}"


def rosters_follow_from_updates(history):
    """The final roster holds whom the applied updates put there, and nobody else"""
    words, members = _last_words(history), history.members()
    applied = defaultdict(set)
    for _, group, id_ in _started(history):
        report = words.get(id_)
        if report and report["state"] == "applied" and report["kind"] != "refresh":
            [(verb, person)] = report["kind"].items()
            applied[group, person].add(verb)
    for group, views in history.views().items():
        if not members[group]:
            continue
        roster = views[min(members[group])]["epoch"]["roster"]
        for person, node in history.node.items():
            joins = _invitations(history, group, person)
            removals = len(_requests(history, group, "remove", person))
            did, where = applied[group, person], f"node {node} and group {group[:8]}"
            # With several joins and removals, a client can't tell which removal met which seat.
            if not joins or (joins == 1 and "remove" in did):
                yield person not in roster, f"{where}: in the roster without a standing join"
            elif not removals and ("join" in did or history.founder[group] == person):
                yield person in roster, f"{where}: joined and never removed, but not in the roster"


def settled_removals_stand(history):
    """A removal is settled only once another node can hold it, and then it stands, or falls only as documented"""
    settled, words = {}, _last_words(history)
    for _, _, event in history.events("update"):
        if event.body["settled"] and event.body["state"] == "applied":
            settled.setdefault(event.body["id"], event)
    for call, group, id_ in _started(history):
        if call["op"] in ("remove", "lost", "leave") and id_ in settled:
            name = f"node {call['node']}'s {call['op']} {id_[:8]} (group {group[:8]})"
            alone = could_have_reached(history, call, settled[id_].t) == {call["node"]}
            yield not alone, f"{name} was settled at {settled[id_].t:.1f} s, with nobody in reach"
            state = words[id_]["state"]
            # A leave may be refused because someone else's removal ended the same seat.
            [person] = call["people"]
            seated = history.node[person] in history.members()[group]
            left = call["op"] == "leave" and (not seated or _invitations(history, group, person) > 1)
            if state == {"refused": "starter_lost_seat"} and call["op"] != "leave":
                faults = list(fallen.Removal(history, call, group, id_).faults())
                yield not faults, f"{name} was settled, and fell, though {'; '.join(faults)}"
            else:
                yield (left or state in ("applied", {"refused": "already_done"}),
                       f"{name} was settled, then {state}; its target ends {seated=}")


def lost_devices_leave_every_shared_group(history):
    """Reporting a device lost starts a removal in every group that the two share"""
    for call in history.calls("lost"):
        if call["status"] == 200 and call["reply"]["updates"]:
            node, [person], started = call["node"], call["people"], call["reply"]["updates"]
            shared = _shared_at(history.logs[node, call["life"]], person, started[0]["update"])
            missed = sorted(group[:8] for group in shared - {each["group"] for each in started})
            yield not missed, f"node {node} left node {history.node[person]} in groups {missed}"


def _shared_at(log, person, update):
    """The groups in which this node and that person both had seats when the log first has this update."""
    seats, standings = {}, {}
    for event in log:
        if event.kind == "seat" and event.body["person"] == person:
            seats[event.group, event.body["generation"]] = event.body["state"]
        elif event.kind == "standing":
            standings[event.group] = event.body
        elif event.kind == "update" and event.body["id"] == update:
            return {group for (group, _), state in seats.items()
                    if state == "standing" and standings.get(group) == "member"}
    return set()


def _started(history):
    """Yields (call, group, update ID) for the updates whose starters kept their disks."""
    for call in history.calls("join", "remove", "leave", "refresh", "lost"):
        if call["status"] == 200 and history.kept_disk(call["node"], call["life"]):
            reply = call["reply"]
            if call["op"] == "lost":
                yield from ((call, each["group"], each["update"]) for each in reply["updates"])
            else:
                ids = reply["updates"] if call["op"] == "join" else [reply["update"]]
                yield from ((call, call["group"], id_) for id_ in ids)


def _last_words(history):
    return {event.body["id"]: event.body for node, life, event in history.events("update")
            if history.kept_disk(node, life)}


def _requests(history, group, verb, person):
    """The requests that may have asked for this: those that were not turned down."""
    calls = history.calls("join", "confirm") if verb == "join" else history.calls("remove", "leave", "lost", "revoke")
    return [call for call in calls if call["group"] in (group, None) and person in call["people"]
            and call["status"] in (200, 503, None)]


def _invitations(history, group, person):
    """How many seats this person may have been given. Founding a group gives one."""
    return len(_requests(history, group, "join", person)) + (history.founder[group] == person)


def _carried_out(history, call, group, report):
    roster = report["epoch"] and history.rosters.get(epoch_key(group, report["epoch"]))
    # A starter that has lost its seat has no epoch to name. `rosters_follow_from_updates` then
    # holds the report against the epoch that the others end in.
    out = report["epoch"] is None and history.lost_seat(call["node"], group)
    match report["kind"]:
        case {"join": person}:
            rosters = (listed for (at, *_), listed in history.rosters.items() if at == group)
            removed = _requests(history, group, "remove", person)
            ended = bool(removed) and history.lost_seat(history.node[person], group)
            return ended or any(person in listed for listed in rosters)
        case {"remove": person} if roster and person in roster:
            return _invitations(history, group, person) > 1
    return out or roster is not None


def _had_rival(history, group, call, report):
    if report["kind"] == "refresh":
        return False
    [(verb, person)] = report["kind"].items()
    rivals = [other for other in _requests(history, group, verb, person) if other is not call]
    return bool(rivals) or history.lost_seat(history.node[person], group)
