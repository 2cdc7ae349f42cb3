"""One machine's record, which outlasts its power, and the merging of them all into one that the judge reads.

Five hundred members report the same message and the same roster, so a file holds each such value once.
"""

import json
import lzma
import threading
import time
from collections import defaultdict

# The judge reads none of these, and they would make every member's view of a group differ.
PASSING = ("in_reach", "last_heard_ms_ago")


class MachineRecord:
    """Times are seconds since the load began, by the wall clock. Each start of the program has its own file."""

    def __init__(self, path, load_begins):
        self._file = open(path, "x", encoding="utf-8")
        self._load_begins, self._lock, self._numbers = load_begins, threading.Lock(), {}

    def now(self):
        return round(time.time() - self._load_begins, 4)

    def add(self, kind, **fields):
        with self._lock:
            self._write({"t": self.now(), "kind": kind, **_with_shared(fields, self._number)})

    def _number(self, value):
        text = json.dumps(value)
        if text not in self._numbers:
            self._numbers[text] = len(self._numbers)
            self._write({"kind": "value", "value": value})
        return self._numbers[text]

    def _write(self, entry):
        self._file.write(json.dumps(entry) + "\n")
        self._file.flush()


def _with_shared(fields, change):
    """These fields, with `change` applied to each value that many entries share."""
    def event(it):
        return {**it, "what": change(it["what"])}

    def view(it):
        return {**it, **{key: change(it[key]) for key in ("members", "former", "epoch")}}

    fields = dict(fields)
    if "event" in fields:
        fields["event"] = event(fields["event"])
    if "events" in fields:
        fields["events"] = [event(it) for it in fields["events"]]
    if "views" in fields:
        fields["views"] = [view(it) for it in fields["views"] or ()]
    return fields


def steady(views):
    """These views, without what changes from one moment to the next."""
    for view in views:
        for member in view["members"] + view["former"]:
            for key in PASSING:
                del member[key]
    return views


def read(path):
    """The entries of one file. A request that was cut off with the power becomes a call without an answer."""
    entries, values, asked = [], [], {}
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt", encoding="utf-8") as file:
        for entry in (json.loads(line) for line in file if line.endswith("\n")):
            if entry["kind"] == "value":
                values.append(entry["value"])
            elif entry["kind"] == "asked":
                asked[entry["node"]] = entry
            else:
                entries.append(_with_shared(entry, values.__getitem__))
                if entry["kind"] == "call":
                    del asked[entry["node"]]
    last = max(entry["t"] for entry in [*entries, *asked.values()])
    entries += [{**entry, "t": last, "kind": "call", "began": entry["t"], "status": None, "reply": None}
                for entry in asked.values()]
    if not any(entry["kind"] == "finished" for entry in entries):
        nodes = {entry["node"] for entry in entries if entry["kind"] == "up"}
        entries += [{"t": last, "kind": "down", "how": "power_loss", "node": node} for node in nodes]
    return entries


def merge(paths, partitions):
    """One record of all machines. `partitions` has the Unix time and the sides, in machines, of each split or heal."""
    entries = [entry for path in paths for entry in read(path)]
    run = next(entry for entry in entries if entry["kind"] == "machine")
    nodes = range(run["nodes"])
    for at, sides in partitions:
        sides = [[node for node in nodes if node % run["machines"] in side] for side in sides]
        entries.append({"t": at - run["load_begins"], "kind": "partition", "sides": sides})
    rounds = defaultdict(dict)
    for entry in entries:
        if entry["kind"] == "views":
            rounds[entry["round"]][entry["node"]] = entry
    entries = [entry for entry in entries if entry["kind"] != "views"]
    for views in rounds.values():
        if len(views) == len(nodes):
            entries.append({"t": max(entry["t"] for entry in views.values()), "kind": "survey",
                            "began": min(entry["began"] for entry in views.values()),
                            "views": [views[node]["views"] for node in nodes]})
    # The ten seconds count from the last fault or update, whichever machine had it.
    disturbances = [entry["t"] for entry in entries if entry["kind"] in ("partition", "started", "load_ended")]
    entries += [{"t": 0, "kind": "load", "seed": run["seed"]}, {"t": max(disturbances), "kind": "quiet"}]
    return sorted(entries, key=lambda entry: entry["t"])
