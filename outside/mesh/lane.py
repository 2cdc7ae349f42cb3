"""One process of the relay, which carries all that is sent to some of the nodes."""

import heapq
import itertools
import selectors
import struct
import time
from collections import Counter
from typing import NamedTuple

DELAY_S = 0.015
JITTER_S = 0.025
DUPLICATE = 0.01
CORRUPT = 0.005
# Linux's option for the time at which a datagram reached a socket. Python has no name for it.
SO_TIMESTAMP = 29
TIMEVAL = struct.Struct("ll")


class Conditions(NamedTuple):
    """The state of the network."""

    secrets: dict = {}  # What to listen for, by name.
    homes: dict = {}  # Where each running node really listens.
    moved: frozenset = frozenset()  # Who is at its second address.
    loss: float = 0.0
    sides: list = []  # Sets of nodes that are cut off from all others.
    narrows: dict = {}  # For a node that has a link to only one other: which.
    held: tuple = (set(), 0.0)  # Whose datagrams are kept back, and until when.


class Lane:
    """Loses, delays, reorders, repeats and damages datagrams, and listens in on them."""

    def __init__(self, sockets, targets, rng, pipe):
        self._sockets, self._targets, self._rng, self._pipe = sockets, targets, rng, pipe
        self._now, self._sources = Conditions(), {}
        self._queue, self._tiebreak = [], itertools.count()
        self._lag, self._overheard = Counter(), set()
        self._datagrams = self._largest = 0

    def run(self, inherited):
        """Runs until the relay's end of the pipe closes, which `inherited` copies would prevent."""
        for pipe in inherited:
            pipe.close()
        selector = selectors.DefaultSelector()
        selector.register(self._pipe, selectors.EVENT_READ)
        for node in self._targets:
            for is_second, sock in enumerate(self._sockets[node]):
                selector.register(sock, selectors.EVENT_READ, (node, is_second))
        try:
            while True:
                wait = self._queue[0][0] - time.monotonic() if self._queue else 1.0
                for key, _ in selector.select(max(wait, 0)):
                    if key.data:
                        self._receive(key.fileobj, *key.data)
                    else:
                        self._pipe.send(self._answer(self._pipe.recv()))
                while self._queue and self._queue[0][0] <= time.monotonic():
                    due, _, waited, *datagram = heapq.heappop(self._queue)
                    self._lag[round(1000 * (waited + time.monotonic() - due))] += 1
                    self._deliver(*datagram)
        except (EOFError, ConnectionError, KeyboardInterrupt):
            return

    def _answer(self, question):
        if question == "lag":
            lag, self._lag = self._lag, Counter()
            return lag
        if question == "wire":
            return self._datagrams, self._largest, self._overheard
        self._now, self._sources = question, {home: node for node, home in question.homes.items()}
        return None

    def _receive(self, sock, target, is_second):
        try:
            data, [(*_, stamp)], _, origin = sock.recvmsg(65536, 64)
        except OSError:
            return
        if origin not in self._sources:
            return
        self._datagrams += 1
        self._largest = max(self._largest, len(data))
        self._overheard.update(name for name, secret in self._now.secrets.items() if secret in data)
        if is_second == (target in self._now.moved):
            seconds, micros = TIMEVAL.unpack(stamp)
            self._carry(self._sources[origin], target, data, time.time() - seconds - micros / 1e6)

    def _carry(self, source, target, data, waited):
        rng, now, due = self._rng, self._now, time.monotonic()
        if self._are_apart(source, target):
            return
        if now.narrows.get(source, target) != target or now.narrows.get(target, source) != source:
            return
        held, until = now.held
        if due < until and (source in held) != (target in held):
            if target in held:
                return
            due = until
        if rng.random() < now.loss:
            return
        if now.loss and data and rng.random() < CORRUPT:
            data = bytearray(data)
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        for _ in range(1 + (rng.random() < DUPLICATE)):
            at = due + DELAY_S + rng.random() * JITTER_S
            heapq.heappush(self._queue, (at, next(self._tiebreak), waited, source, target, data))

    def _deliver(self, source, target, data):
        home = self._now.homes.get(target)
        if home and not self._are_apart(source, target):
            try:
                self._sockets[source][source in self._now.moved].sendto(data, home)
            except OSError:
                pass  # One more lost datagram.

    def _are_apart(self, source, target):
        return any((source in side) != (target in side) for side in self._now.sides)
