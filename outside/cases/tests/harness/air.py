"""A relay in front of each node, which can split and delay. It forwards only between this run's own nodes."""

import collections
import contextlib
import select
import socket
import threading
import time

from .case import HOST


class Air:
    """Nodes that are made with it hear each other while their `side` is the same, but for those in `deaf_to`."""

    def __init__(self, delay_s=0):
        self.delay_s, self.nodes = delay_s, []
        threading.Thread(target=self.carry, daemon=True).start()

    def place(self, node):
        """The address at which the others reach it."""
        node.front = socket.socket(type=socket.SOCK_DGRAM)
        node.front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        node.front.bind((HOST, 0))
        self.nodes.append(node)
        return f"{HOST}:{node.front.getsockname()[1]}"

    def split(self, *sides):
        """Each list is a side, and the rest are one more."""
        for node in self.nodes:
            node.side = next((n for n, side in enumerate(sides, 1) if node in side), 0)

    def heal(self):
        self.split()

    def carry(self):
        queue = collections.deque()
        while True:
            fronts = {node.front: node for node in list(self.nodes)}
            wait_s = max(queue[0][0] - time.monotonic(), 0) if queue else 0.05
            for front in select.select(list(fronts), [], [], wait_s)[0]:
                with contextlib.suppress(OSError):
                    data, origin = front.recvfrom(2048)
                    to, by = fronts[front], next((it for it in self.nodes if (HOST, it.port) == origin), None)
                    if by and by.side == to.side and by.id not in to.deaf_to:
                        queue.append((time.monotonic() + self.delay_s, by, to, data))
            while queue and queue[0][0] <= time.monotonic():
                _, by, to, data = queue.popleft()
                with contextlib.suppress(OSError):
                    by.front.sendto(data, (HOST, to.port))
