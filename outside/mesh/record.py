"""The record of a run: one JSON object for each thing that was done or seen."""

import json
import threading
import time


def wall_ms():
    """The wall clock, which the nodes share."""
    return int(time.time() * 1000)


class Record:
    """Entries in order of time, kept in memory and written through to a file."""

    def __init__(self, path):
        self._file = open(path, "w", encoding="utf-8")
        self._entries = []
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def now(self):
        """Seconds since the run began."""
        return round(time.monotonic() - self._began, 4)

    def add(self, kind, **fields):
        """Appends an entry, stamped with the present time."""
        with self._lock:
            entry = {"t": self.now(), "kind": kind, **fields}
            self._entries.append(entry)
            print(json.dumps(entry), file=self._file, flush=True)

    def entries(self):
        """Everything so far."""
        with self._lock:
            return list(self._entries)
