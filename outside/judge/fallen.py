"""The one way in which docs/promises.md lets a settled removal fall, held against every node's log."""

from itertools import takewhile


class Removal:
    """A settled removal whose last word is `starter_lost_seat`."""

    def __init__(self, history, call, group, id_):
        self._history, self._call, self._group, self._id = history, call, group, id_
        self._starter, [self._target] = history.person[call["node"]], call["people"]
        self._logs = {life: [event for event in log if event.group == group] for life, log in history.logs.items()}
        # For each life that held it, the place in its log at which it first did.
        self._held_at = {life: places[0] for life, log in self._logs.items()
                         if (places := [place for place, event in enumerate(log) if self._is_this(event)])}

    def faults(self):
        """Yields each way in which its fall is not the documented one."""
        history, own = self._history, (self._call["node"], self._call["life"])
        if own not in self._held_at or not self._was_outrun(own):
            yield "nobody who lacked it ended its starter's seat"
        holders = sorted(self._held_at.keys() - {own})
        # Whoever has a rival's removal logs nothing for this one, and is not told that its target is still a member.
        with_rival = {node for (node, _), log in self._logs.items() if any(map(self._is_rival, log))}
        # One that was made after the fall can hide it only from someone who was away, while others were told.
        fell_at = self._fell_at(own)
        is_rival_earlier = any(self._is_rival(event) and event.t <= fell_at for log in self._logs.values() for event in log)
        if not is_rival_earlier and not any(self._was_told(node) for node, life in self._logs if life == 0):
            with_rival = set()
        if not holders and not is_rival_earlier:
            yield "nobody else ever held it"
        for node, life in holders:
            if not self._could_not_pass_it_on(node, life):
                yield f"node {node} held it, and was not put out"
        for node in sorted(history.members()[self._group] - with_rival):
            if self._was_a_member_throughout(node) and not self._was_told(node):
                yield f"node {node} was not told"

    def _fell_at(self, own):
        """When its starter gave the last word on it."""
        return max(event.t for event in self._logs[own] if event.kind == "update" and event.body["id"] == self._id)

    def _is_rival(self, event):
        """Whether this is another end of the same seat. Across a split, it may be the earlier one."""
        return _ends_seat_of(event, self._target) and not self._is_this(event) and any(
            event.body["generation"] == self._logs[life][place].body["generation"] for life, place in self._held_at.items())

    def _is_this(self, event):
        return (_is_seat_of(event, self._target) and event.t >= self._call["began"]
                and (event.body["state"], event.body["by"]) == ("removed", self._starter))

    def _was_outrun(self, own):
        """Whether someone who had not heard of it ended its starter's seat, or saw that overturned."""
        ended = {event.body["generation"] for event in self._logs[own][self._held_at[own]:]
                 if _ends_seat_of(event, self._starter)}
        return any(
            _ends_seat_of(event, self._starter) and event.body["generation"] in ended
            and (event.body["state"] == "overturned" or event.body["by"] == self._history.person[node])
            for (node, life), log in self._logs.items() if node != own[0]
            for event in log[:self._held_at.get((node, life))])

    def _could_not_pass_it_on(self, node, life):
        """Whether others put this holder out before it dropped the removal, or it lost its disk first."""
        person, log, held = self._history.person[node], self._logs[node, life], self._held_at[node, life]
        dropped = next((place for place in range(held + 1, len(log)) if _is_seat_of(log[place], self._target)), None)
        if dropped is None and not self._history.kept_disk(node, life):
            return True
        # One change of the ledger gives several `seat` events, in no promised order.
        until = dropped and dropped + len(list(takewhile(lambda event: event.kind == "seat", log[dropped:])))
        before = [event for event in log[:held] if _is_seat_of(event, person)]
        ended = {event.body["generation"] for event in before[-1:] + log[held:until] if _ends_seat_of(event, person)}
        return any(_ends_seat_of(event, person) and event.body["generation"] in ended
                   and (event.body["by"] != person or event.body["state"] == "overturned")
                   for (witness, _), other in self._logs.items() if witness != node for event in other)

    def _was_a_member_throughout(self, node):
        is_target = self._history.person[node] == self._target
        return (self._history.kept_disk(node, 0) and (is_target or not self._history.lost_seat(node, self._group))
                and any(event.kind == "epoch" and event.t < self._call["began"] for event in self._logs.get((node, 0), ())))

    def _was_told(self, node):
        return any(event.kind == "removal_fell" and (event.body["person"], event.body["by"]) == (self._target, self._starter)
                   for event in self._logs[node, 0])


def _is_seat_of(event, person):
    return event.kind == "seat" and event.body["person"] == person


def _ends_seat_of(event, person):
    return _is_seat_of(event, person) and event.body["state"] != "standing"
