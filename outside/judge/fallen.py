"""The one way in which docs/promises.md lets a settled removal fall, held against every node's log."""

from itertools import takewhile


class Removal:
    """A settled removal whose last word is `starter_lost_seat`."""

    def __init__(self, history, call, group):
        self._history, self._call, self._group = history, call, group
        self._starter, [self._target] = history.person[call["node"]], call["people"]
        self._logs = {life: [event for event in log if event.group == group] for life, log in history.logs.items()}
        # For each life that held it, the place in its log at which it first did.
        self._held_at = {life: places[0] for life, log in self._logs.items()
                         if (places := [place for place, event in enumerate(log) if self._is_this(event)])}

    def faults(self, has_rival):
        """Yields each way in which its fall is not the documented one. A rival is another's removal of the same person."""
        history, own = self._history, (self._call["node"], self._call["life"])
        if own not in self._held_at or not self._was_outrun(own):
            yield "nobody who lacked it ended its starter's seat"
        for node, life in sorted(self._held_at):
            if (node, life) != own and not self._could_not_pass_it_on(node, life):
                yield f"node {node} held it, and was not put out"
        # Nobody is told that someone is still a member, if a rival has removed them.
        for node in () if has_rival else sorted(history.members()[self._group]):
            if self._was_a_member_throughout(node) and not self._was_told(node):
                yield f"node {node} was not told"

    def _is_this(self, event):
        return (_is_seat_of(event, self._target) and event.t >= self._call["began"]
                and (event.body["state"], event.body["by"]) == ("removed", self._starter))

    def _was_outrun(self, own):
        """Whether its starter's seat was overturned, or ended by someone who had not heard of it."""
        ends = [event.body for event in self._logs[own][self._held_at[own]:] if _ends_seat_of(event, self._starter)]
        return any(end["state"] == "overturned" for end in ends) or any(
            _ends_seat_of(event, self._starter) and event.body["by"] == self._history.person[node] != self._starter
            and event.body["generation"] in {end["generation"] for end in ends}
            for (node, life), log in self._logs.items() for event in log[:self._held_at.get((node, life))])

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
                   for other in self._logs.values() for event in other)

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
