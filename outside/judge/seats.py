"""Who has a seat in a node's ledger at each point of its log.

`seat` events are changes: the ledger with which a node first learns of a group gives none.
"""

from collections import defaultdict

from .history import epoch_key


def replay(history, *kinds):
    """Yields (node, event, who surely stands, who may stand, whom its epochs have listed) at each such event.

    The last are only those who have stood ever since.
    """
    founding = {epoch_key(event.group, event.body["id"]) for _, _, event in history.events("epoch")
                if event.t < history.of("load")[0]["t"]}
    for (node, life), log in history.logs.items():
        by_group = defaultdict(list)
        for event in log:
            by_group[event.group].append(event)
        for group, events in by_group.items():
            view = history.views()[group].get(node) if history.kept_disk(node, life) else None
            sure, possible = _first_ledger(history, events, founding, view)
            listed = frozenset()
            for event in events:
                if event.kind == "seat":
                    change = frozenset.union if event.body["state"] == "standing" else frozenset.difference
                    sure, possible = (change(people, [event.body["person"]]) for people in (sure, possible))
                    listed &= sure
                elif event.kind == "epoch":
                    listed |= sure & history.rosters[epoch_key(group, event.body["id"])]
                elif event.kind in kinds:
                    yield node, event, sure, possible, listed


def _first_ledger(history, events, founding, last_view):
    """Who surely stood before the first `seat` event, and who may have."""
    first = next((epoch_key(event.group, event.body["id"]) for event in events if event.kind == "epoch"), None)
    if first in founding:
        return history.rosters[first], history.rosters[first]
    if not last_view:
        return frozenset(), frozenset(history.node)
    changed = {event.body["person"] for event in events if event.kind == "seat"}
    last = frozenset(member["id"] for member in last_view["members"])
    return last - changed, last | changed
