"""A lossy network between nodes on loopback.

Each node advertises a socket of the relay's. What A sends to B's socket is passed on from A's
socket, so no node ever learns an address that leads around the relay.
"""

import heapq
import itertools
import selectors
import socket
import struct
import threading
import time
from collections import Counter

DELAY_S = 0.015
JITTER_S = 0.025
DUPLICATE = 0.01
CORRUPT = 0.005
# Linux's option for the time at which a datagram reached a socket. Python has no name for it.
SO_TIMESTAMP = 29
TIMEVAL = struct.Struct("ll")


class Relay:
    """Loses, delays, reorders, repeats and damages datagrams, and listens in on them."""

    def __init__(self, count, rng, secrets):
        self.loss = 0.0
        self.sides = []
        # For a node that has a link to only one other: which.
        self.narrows = {}
        self.secrets = secrets
        self.overheard = set()
        self.datagrams = 0
        self._held = (set(), 0.0)
        self._rng = rng
        self._homes = {}
        self._queue = []
        self._abandoned = []
        self._tiebreak = itertools.count()
        self.largest = 0
        self._lag = Counter()
        self._selector = selectors.DefaultSelector()
        self._sockets = [self._open(node) for node in range(count)]
        threading.Thread(target=self._run, daemon=True).start()

    def address(self, node):
        """The address that this node is to advertise."""
        return "%s:%d" % self._sockets[node].getsockname()

    def attach(self, node, listen):
        """Says where a node really listens."""
        host, port = listen.rsplit(":", 1)
        self._homes = {**self._homes, node: (host, int(port))}

    def detach(self, node):
        """Forgets a node's port, which another program may be given next."""
        self._homes = {n: home for n, home in self._homes.items() if n != node}

    def move(self, node):
        """Gives a node a new address. The old port stays taken, so that no other program gets it."""
        self._abandoned.append(self._sockets[node])
        self._selector.unregister(self._sockets[node])
        self._sockets[node] = self._open(node)

    def hold(self, nodes, seconds):
        """Keeps back what these nodes send to the others, and delivers it all late."""
        self._held = (set(nodes), time.monotonic() + seconds)

    def take_lag(self):
        """How many datagrams were how many milliseconds later than meant, since this was last asked."""
        lag, self._lag = self._lag, Counter()
        return sorted(dict(lag).items())

    def _open(self, node):
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        sock.bind(("127.0.0.1", 0))
        sock.setblocking(False)
        self._selector.register(sock, selectors.EVENT_READ, node)
        return sock

    def _run(self):
        while True:
            wait = self._queue[0][0] - time.monotonic() if self._queue else 1.0
            for key, _ in self._selector.select(max(wait, 0)):
                try:
                    data, [(*_, stamp)], _, origin = key.fileobj.recvmsg(65536, 64)
                except OSError:
                    continue
                seconds, micros = TIMEVAL.unpack(stamp)
                waited = time.time() - seconds - micros / 1e6
                for source, home in self._homes.items():
                    if home == origin:
                        self._listen_in(data)
                        self._carry(source, key.data, data, waited)
            while self._queue and self._queue[0][0] <= time.monotonic():
                due, _, waited, *datagram = heapq.heappop(self._queue)
                self._lag[round(1000 * (waited + time.monotonic() - due))] += 1
                self._deliver(*datagram)

    def _listen_in(self, data):
        self.datagrams += 1
        self.largest = max(self.largest, len(data))
        self.overheard.update(name for name, secret in self.secrets.items() if secret in data)

    def _carry(self, source, target, data, waited):
        rng, due = self._rng, time.monotonic()
        if any((source in side) != (target in side) for side in self.sides):
            return
        if self.narrows.get(source, target) != target or self.narrows.get(target, source) != source:
            return
        held, until = self._held
        if due < until and (source in held) != (target in held):
            if target in held:
                return
            due = until
        if rng.random() < self.loss:
            return
        if self.loss and data and rng.random() < CORRUPT:
            data = bytearray(data)
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        for _ in range(1 + (rng.random() < DUPLICATE)):
            at = due + DELAY_S + rng.random() * JITTER_S
            heapq.heappush(self._queue, (at, next(self._tiebreak), waited, source, target, data))

    def _deliver(self, source, target, data):
        home = self._homes.get(target)
        if home and not any((source in side) != (target in side) for side in self.sides):
            try:
                self._sockets[source].sendto(data, home)
            except OSError:
                pass  # One more lost datagram.
