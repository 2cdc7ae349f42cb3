"""The second and third promises, and the brief's failures: agreement, convergence, catch-up."""

from .history import epoch_key

CONVERGENCE_S = 10
MAX_COMMITS_TO_REJOIN = 16
MAX_OLD_STATES = 8


def one_epoch_has_one_roster_and_key(history):
    """One epoch ID and hash come with one roster and one key"""
    first = {}
    for node, epoch, *report in history.epoch_reports:
        other, others_report = first.setdefault(epoch, (node, report))
        yield (report == others_report,
               f"nodes {other} and {node} differ on height {epoch[1]} of group {epoch[0][:8]}")


def members_converge(history):
    """In the end all members are in one epoch, under one name, and the others know they are out"""
    yield from _agreement(history, history.of("survey")[-1])
    for group, members in history.members().items():
        views = [history.views()[group][node] for node in members]
        yield len({view["name"] for view in views}) <= 1, f"group {group[:8]} has several names"


def members_converge_in_time(history):
    """They are in one epoch ten seconds after the last fault and update, and stay so"""
    quiet = history.of("quiet")[0]["t"]
    for survey in history.of("survey"):
        if (waited := survey["began"] - quiet) >= CONVERGENCE_S:
            for fine, complaint in _agreement(history, survey):
                yield fine, f"after {waited:.1f} s: {complaint}"


def seconds_to_converge(history):
    """From the quiet until the end of the first survey after which all agree; None if none."""
    agreed = None
    for survey in reversed(history.of("survey")):
        if not all(fine for fine, _ in _agreement(history, survey)):
            break
        agreed = round(survey["t"] - history.of("quiet")[0]["t"], 1)
    return agreed


def _agreement(history, survey):
    """Whoever claims a seat must be in the same epoch as everyone whom that epoch lists.

    Two claimants may differ only in a schism that both report.
    """
    for group, views in history.views(survey).items():
        seated = {node: view for node, view in views.items() if view["standing"] != "out"}
        places = {node: view["epoch"] and view["epoch"]["id"] for node, view in seated.items()}
        for node, view in seated.items():
            roster = {history.node[person] for person in (view["epoch"] or {}).get("roster", ())}
            peers = roster | {other for other in seated if not (
                view["standing"] == seated[other]["standing"] == "schism")}
            apart = sorted(other for other in peers if places.get(other) != places[node])
            seats = {history.node[member["id"]] for member in view["members"]}
            yield (node in roster and not apart and seats == roster,
                   f"group {group[:8]}: node {node} is {view['standing']} at height "
                   f"{(places[node] or {}).get('height')}; elsewhere: {apart}; "
                   f"in only one of its roster and its members: {sorted(seats ^ roster)}")


def absent_node_rejoins_without_replay(history):
    """A group goes on without a node, which comes back hundreds of epochs later without replay"""
    for absence in history.of("absence"):
        commits = absence["stats"]["commits_processed"]
        yield absence["behind"] >= absence["wanted"], f"the group stalled at {absence['behind']}"
        yield absence["back"], f"node {absence['node']} never came back"
        yield commits <= MAX_COMMITS_TO_REJOIN, f"node {absence['node']} processed {commits} commits"


def old_keys_do_not_pile_up(history):
    """A node keeps at most eight old key states for a group"""
    for entry in history.of("stats"):
        most = entry["stats"]["old_states_max"]
        yield most <= MAX_OLD_STATES, f"node {entry['node']} held {most}"


def the_highest_epoch_wins(history):
    """A group ends at or above every (height, hash) that a lasting member entered"""
    views, members = history.views(), history.members()
    # Whoever lost a seat or saw a schism may have been on a branch that the others rightly ignore.
    strayed = {(node, event.group) for node, _, event in history.events("standing")
               if event.body in ("out", "schism")}
    for node, life, event in history.events("epoch"):
        group, entered = event.group, event.body["id"]
        if node in members[group] and history.kept_disk(node, life) and (node, group) not in strayed:
            last = views[group][node]["epoch"]["id"]
            yield (epoch_key(group, entered) <= epoch_key(group, last),
                   f"node {node} went from {entered} down to {last} in group {group[:8]}")
