"""A lossy network between nodes on loopback.

Each node advertises a socket of the relay's. What A sends to B's socket is passed on from A's
socket, so no node ever learns an address that leads around the relay.
"""

import multiprocessing
import random
import socket
import threading
import time
from collections import Counter

from .lane import SO_TIMESTAMP, Conditions, Lane

# One process carries about 8,000 datagrams a second, and a healing group of 72 sends more than that.
NODES_PER_LANE = 8


class Relay:
    """Tells its lanes what the network is like. Make it before any thread starts, since it forks."""

    def __init__(self, count, rng, secrets):
        # Each node has a second socket, for when it moves.
        self._sockets = [(_open(), _open()) for _ in range(count)]
        self.conditions = Conditions(secrets=secrets)
        self._pipes, self._changing = [], threading.RLock()
        forking, lanes = multiprocessing.get_context("fork"), count // NODES_PER_LANE
        for first in range(lanes):
            ours, theirs = forking.Pipe()
            self._pipes.append(ours)
            lane = Lane(self._sockets, range(first, count, lanes), random.Random(rng.random()), theirs)
            forking.Process(target=lane.run, args=(self._pipes,), daemon=True).start()
            theirs.close()
        self.change()

    def change(self, **conditions):
        """Changes these `Conditions`, and returns once they hold everywhere."""
        with self._changing:
            self.conditions = self.conditions._replace(**conditions)
            self._ask(self.conditions)

    def address(self, node):
        """The address that this node is to advertise."""
        return "%s:%d" % self._sockets[node][node in self.conditions.moved].getsockname()

    def listen(self, _node):
        """The address that a node is to listen on."""
        return "127.0.0.1:0"

    def attach(self, node, listen):
        """Says where a node really listens."""
        host, port = listen.rsplit(":", 1)
        with self._changing:
            self.change(homes={**self.conditions.homes, node: (host, int(port))})

    def detach(self, node):
        """Forgets a node's port, which another program may be given next."""
        with self._changing:
            self.change(homes={n: home for n, home in self.conditions.homes.items() if n != node})

    def move(self, node):
        """Gives a node a new address, once."""
        self.change(moved=self.conditions.moved | {node})

    def hold(self, nodes, seconds):
        """Keeps back what these nodes send to the others, and delivers it all late."""
        self.change(held=(set(nodes), time.monotonic() + seconds))

    def take_lag(self):
        """How many datagrams were how many milliseconds later than meant, since this was last asked."""
        return sorted(sum(self._ask("lag"), Counter()).items())

    def wire(self):
        """What a listener has seen."""
        datagrams, largest, found = zip(*self._ask("wire"))
        return {"datagrams": sum(datagrams), "largest": max(largest), "found": sorted(set().union(*found))}

    def _ask(self, question):
        for pipe in self._pipes:
            pipe.send(question)
        return [pipe.recv() for pipe in self._pipes]


def _open():
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    sock.bind(("127.0.0.1", 0))
    sock.setblocking(False)
    return sock
