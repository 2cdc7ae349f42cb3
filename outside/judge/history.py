"""A record, indexed for the checks."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

MAX_MEMBERS = 500


def epoch_key(group, epoch):
    """Names an epoch across groups."""
    return group, epoch["height"], epoch["hash"]


@dataclass
class Event:
    """An entry of a node's event log, and when its client got it."""

    t: float
    group: str
    kind: str
    body: object


@dataclass
class Message:
    """A message that a client tried to send, and what its sender said of it."""

    call: dict
    id: str = None
    reports: list = field(default_factory=list)
    epoch: tuple = None

    def __post_init__(self):
        self.node, self.life, self.group = (self.call[key] for key in ("node", "life", "group"))

    def __str__(self):
        return (f"message {self.call['body']['retry_key']} ({(self.id or '')[:8]}, group "
                f"{self.group[:8]}, sent at {self.call['began']:.1f} s)")

    @property
    def sealed(self):
        """The first event that gave its epoch, if any."""
        return next((event for event in self.reports if event.body["epoch"]), None)

    @property
    def saved(self):
        """The first event that called it saved, if any."""
        return next((event for event in self.reports if event.body["state"] == "saved"), None)

    @property
    def state(self):
        """The last word on it."""
        return self.reports[-1].body["state"] if self.reports else None


class History:
    """Who is who, each life's event log, every message, and every report of an epoch."""

    def __init__(self, entries):
        self.entries = entries
        self._kinds, self._events, self._calls = defaultdict(list), defaultdict(list), {}
        for entry in entries:
            self._kinds[entry["kind"]].append(entry)
        self.person = {entry["node"]: entry["person"] for entry in reversed(self.of("started"))}
        self.node = {person: node for node, person in self.person.items()}
        self.founder = {call["reply"]["id"]: self.person[call["node"]] for call in self.calls("found")}
        self.last_life = {entry["node"]: entry["life"] for entry in self.of("started")}
        self.faults = [entry for entry in entries if entry["kind"] in ("partition", "up", "down")]
        self.logs = defaultdict(list)
        for entry in self.of("event"):
            [(kind, body)] = entry["event"]["what"].items()
            event = Event(entry["t"], entry["event"]["group"], kind, body)
            self.logs[entry["node"], entry["life"]].append(event)
        for (node, life), log in self.logs.items():
            for event in log:
                self._events[event.kind].append((node, life, event))
        self.revoked = {self.node[call["people"][0]] for call in self.calls("revoke") if call["status"] == 200}
        # Each replacement that a member confirmed, by the group and the lost key.
        self.heirs = {(call["group"], call["old"]): call["people"][0]
                      for call in self.calls("confirm") if call["status"] == 200}
        # A large group's reports share their rosters, or they would not fit in memory.
        alike = {}
        self.epoch_reports = [(node, epoch, alike.setdefault(roster, roster), key)
                              for node, epoch, roster, key in self._epoch_reports()]
        self.rosters = {epoch: roster for _, epoch, roster, _ in self.epoch_reports}
        self.filled_groups = {group for (group, *_), roster in self.rosters.items() if len(roster) >= MAX_MEMBERS}
        self.by_text, self.by_id = {}, {}
        self._index_messages()

    def of(self, kind):
        """The record's entries of one kind."""
        return self._kinds[kind]

    def calls(self, *ops):
        """The requests of these kinds, answered or not."""
        if ops not in self._calls:
            self._calls[ops] = [call for call in self.of("call") if call["op"] in ops]
        return self._calls[ops]

    def events(self, kind):
        """(node, life, event) for every event of one kind."""
        return self._events[kind]

    def may_read(self, node, group, roster):
        """Whether this roster lists the node, or a lost device whose confirmed replacement it is."""
        person = self.person[node]
        return person in roster or any(
            (at, heir) == (group, person) and old in roster for (at, old), heir in self.heirs.items())

    def machine(self, node):
        """The machine that it ran on, and so whose clock it read."""
        return node % machines[0]["machines"] if (machines := self.of("machine")) else 0

    def kept_disk(self, node, life):
        """Whether this life lasted to the end."""
        return self.last_life[node] == life

    def views(self, survey=None):
        """Each group's view at each node that knows it, by default in the last survey.

        A revoked key is told nothing more of its groups, so its views say nothing of them.
        """
        groups = defaultdict(dict)
        for node, views in enumerate((survey or self.of("survey")[-1])["views"]):
            for view in views if node not in self.revoked else ():
                groups[view["id"]][node] = view
        return groups

    def members(self):
        """For each group, the nodes that call themselves its members at the end."""
        return {group: {node for node, view in views.items() if view["standing"] == "member"}
                for group, views in self.views().items()}

    def lost_seat(self, node, group):
        """Whether any node ever reported that this one's seat had ended."""
        return (group, self.person[node]) in self._ended_seats

    @cached_property
    def _ended_seats(self):
        return {(event.group, event.body["person"]) for _, _, event in self.events("seat")
                if event.body["state"] != "standing"}

    def _epoch_reports(self):
        for (node, _), log in self.logs.items():
            rosters = defaultdict(frozenset)
            for event in log:
                if event.kind == "epoch":
                    entry, group = event.body, event.group
                    rosters[group] = rosters[group].union(entry["added"]).difference(entry["removed"])
                    yield node, epoch_key(group, entry["id"]), rosters[group], entry["key_fingerprint"]
        for survey in self.of("survey"):
            for group, views in self.views(survey).items():
                for node, view in views.items():
                    if epoch := view["epoch"]:
                        roster = frozenset(epoch["roster"])
                        yield node, epoch_key(group, epoch["id"]), roster, epoch["key_fingerprint"]

    def _index_messages(self):
        for call in self.calls("send", "resend"):
            if call["status"] in (200, 503, None):
                message = self.by_text.setdefault(call["body"]["text"], Message(call))
                if call["status"] == 200 and not message.id:
                    message.id = call["reply"]["id"]
                    self.by_id[message.id] = message
        for node, life, event in self.events("delivery"):
            message = self.by_id.get(event.body["id"])
            if message and (message.node, message.life) == (node, life):
                message.reports.append(event)
                if event.body["epoch"]:
                    message.epoch = epoch_key(event.group, event.body["epoch"])
