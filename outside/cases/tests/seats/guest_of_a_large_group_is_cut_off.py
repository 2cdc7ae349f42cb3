"""K74. Gus, in another subnet, is added to a quiet group of 38, and cut off 0.4 s later for 12 s.
After the heal he must join. Control: there is no split."""

import socket
import time

from harness.air import Air
from harness.case import CONTROL, unless, until, verdict
from harness.node import Node


class Front(socket.socket):
    def sendto(self, data, to):
        far = air.subnets[to[1]] != self.subnet
        self.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 62 if far else 64)
        return super().sendto(data, to)


class Routed(Air):
    """Loopback /24s with routers between them, as the drill's cells."""

    subnet, subnets = 1, {}

    def place(self, node):
        node.front = Front(type=socket.SOCK_DGRAM)
        node.front.subnet = self.subnets[node.port] = self.subnet
        node.front.bind((f"127.95.{self.subnet}.{len(self.nodes) + 1}", 0))
        self.nodes.append(node)
        return "{}:{}".format(*node.front.getsockname())


air = Routed(0.005)
members = [Node(f"M{n}", air) for n in range(38)]
air.subnet = 2
gus = Node("Gus", air)
members.sort(key=lambda it: (it.id < gus.id, it.id))
inviter = members[3]
g = inviter.found("River", *(it for it in members if it is not inviter))
time.sleep(10)
inviter.post(f"/v1/groups/{g}/members", {"cards": [gus.card()]})
time.sleep(0.4)
if not CONTROL:
    air.split([gus])
time.sleep(12)
air.heal()
is_in = until(lambda: gus.is_in(g), 180)
verdict(unless(is_in, "after the heal Gus is not in the group"))
