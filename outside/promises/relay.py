"""The network: a few processes that carry every datagram between nodes on loopback.

Node i listens at home(i) and advertises front(i), a socket of the relay's. What A sends to B's
front is passed on from A's front, so no node learns an address that leads around the relay.

The network is an ordered list of rules. A rule covers datagrams from its set `a` to its set `b`,
and back unless `one_way`. Later rules override these fields of earlier ones:
  cut, delay, jitter (seconds), loss, duplicate, corrupt (shares),
  hold_until (a wall time until which datagrams are kept back),
  channel: [slot, kbit/s, longest wait in seconds], one queue for all that the rule covers.
"""

import contextlib
import heapq
import multiprocessing
import os
import random
import select
import socket
import struct
import time

SO_TIMESTAMP = 29
TIMEVAL = struct.Struct("ll")
FIELDS = {"cut": False, "delay": 0.0, "jitter": 0.0, "loss": 0.0, "duplicate": 0.0, "corrupt": 0.0,
          "hold_until": 0.0, "channel": None, "unfair": False}
CHANNELS = 64
MARK = "ZqCanaryQz"  # In every text and name. It must never be on the wire, or on a disk.


def resolve(rules, source, target):
    """The fields that hold from one node to another."""
    link = dict(FIELDS)
    for rule in rules:
        a, b = rule["a"], rule["b"]
        if (source in a and target in b) or (not rule.get("one_way") and source in b and target in a):
            link.update((key, rule[key]) for key in FIELDS if key in rule)
    return link


def is_linked(rules, a, b, fairly=False):
    """Whether datagrams pass both ways between two nodes."""
    return not any(link["cut"] or link["loss"] > 0.5 or link["hold_until"] or (fairly and link["unfair"])
                   for link in (resolve(rules, a, b), resolve(rules, b, a)))


def reached_from(rules, node, others, fairly=False):
    """The node, and those of the others to whom links lead from it, directly or through each other."""
    found, left = [node], set(others) - {node}
    for a in found:
        near = {b for b in left if is_linked(rules, a, b, fairly)}
        left -= near
        found += near
    return set(found)


class Relay:
    """Make it before any thread or event loop, since it forks."""

    def __init__(self, count, lanes, seed):
        self._net, self._port = 1 + os.getpid() % 250, 10000 + os.getpid() % 20000
        self.count = count
        fronts = [self._bind(self._ip(100, node)) for node in range(count)]
        homes = [(self.home_ip(node), self._port) for node in range(count)]
        self._inodes = {str(os.fstat(front.fileno()).st_ino) for front in fronts}
        forking = multiprocessing.get_context("fork")
        free_at, lock = forking.RawArray("d", CHANNELS), forking.Lock()
        self._pipes = []
        for first in range(lanes):
            ours, theirs = forking.Pipe()
            self._pipes.append(ours)
            arguments = (fronts, homes, range(first, count, lanes), theirs, self._pipes, free_at, lock, seed * 64 + first)
            forking.Process(target=_lane, args=arguments, daemon=True).start()
            theirs.close()
        for front in fronts:
            front.close()

    def _ip(self, base, node):
        return f"127.{self._net}.{base + node // 250}.{1 + node % 250}"

    def _bind(self, ip):
        front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        front.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        front.bind((ip, self._port))
        front.setblocking(False)
        return front

    def home_ip(self, node):
        return self._ip(10, node)

    def home(self, node):
        return f"{self.home_ip(node)}:{self._port}"

    def front(self, node):
        return f"{self._ip(100, node)}:{self._port}"

    def set_rules(self, rules):
        """Returns once they hold in every lane."""
        self._ask([{**rule, "a": frozenset(rule["a"]), "b": frozenset(rule["b"])} for rule in rules])

    def overhear(self, secrets):
        """From now on these bytes count as clear text too."""
        self._ask(tuple(secrets))

    def figures(self):
        """Counts since the last call. `late` maps tens of milliseconds of lateness to datagrams."""
        total = {"late": {}, "seen": 0, "bytes": 0, "queue_drops": 0, "clear_text": 0, "largest": 0}
        for answer in self._ask("figures"):
            total["largest"] = max(total["largest"], answer.pop("largest"))
            for tens, count in answer.pop("late").items():
                total["late"][tens] = total["late"].get(tens, 0) + count
            for key, value in answer.items():
                total[key] += value
        return total

    def overflows(self):
        """Datagrams that the kernel dropped because a lane did not read them in time."""
        with open("/proc/net/udp") as table:
            return sum(int(row[-1]) for row in map(str.split, table) if row[9] in self._inodes)

    def _ask(self, question):
        for pipe in self._pipes:
            pipe.send(question)
        return [pipe.recv() for pipe in self._pipes]


def _lane(fronts, homes, targets, pipe, inherited, free_at, lock, seed):
    """Carries all that is sent to some of the nodes, until the pipe closes."""
    for other in inherited:
        other.close()
    with contextlib.suppress(OSError):  # Where that is allowed, busy nodes don't make the network late.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    draw, now, push, pop = random.Random(seed).random, time.time, heapq.heappush, heapq.heappop
    sources = {home: node for node, home in enumerate(homes)}
    by_fd = {fronts[node].fileno(): node for node in targets}
    poll = select.epoll()
    for fd in [*by_fd, pipe.fileno()]:
        poll.register(fd, select.EPOLLIN)
    rules, links, queue, late, secrets = [], {}, [], {}, (MARK.encode(),)
    serial = seen = volume = queue_drops = clear_text = largest = 0
    try:
        while True:
            for fd, _ in poll.poll(max(queue[0][0] - now(), 0) if queue else 1):
                target = by_fd.get(fd)
                if target is None:
                    question, answer = pipe.recv(), None
                    if question == "figures":
                        answer = {"late": late, "seen": seen, "bytes": volume, "queue_drops": queue_drops, "clear_text": clear_text, "largest": largest}
                        late, seen, volume, queue_drops, clear_text = {}, 0, 0, 0, 0
                    elif isinstance(question, tuple):
                        secrets += question
                    else:
                        rules, links = question, {}
                    pipe.send(answer)
                    continue
                try:
                    data, ancillary, _, origin = fronts[target].recvmsg(2048, 32)
                except OSError:
                    continue
                source = sources.get(origin)
                if source is None:
                    continue
                seen, volume, largest = seen + 1, volume + len(data) + 28, max(largest, len(data))
                for secret in secrets:
                    clear_text += secret in data
                link = links.get((source, target))
                if link is None:
                    link = links[source, target] = tuple(resolve(rules, source, target).values())
                cut, delay, jitter, loss, duplicate, corrupt, hold_until, channel, _ = link
                if cut:
                    continue
                seconds, micros = TIMEVAL.unpack(ancillary[0][2])
                due = max(seconds + micros / 1e6, hold_until)
                if channel:
                    slot, kbit_s, longest = channel
                    with lock:
                        begins = max(free_at[slot], due)
                        if is_taken := begins - due <= longest:
                            due = free_at[slot] = begins + (len(data) + 28) * 8 / (kbit_s * 1000)
                    if not is_taken:
                        queue_drops += 1
                        continue
                if draw() < loss:
                    continue
                if corrupt and data and draw() < corrupt:
                    data = bytearray(data)
                    data[int(draw() * len(data))] ^= 1 << int(draw() * 8)
                for _ in range(2 if draw() < duplicate else 1):
                    serial += 1
                    push(queue, (due + delay + draw() * jitter, serial, source, target, data))
            while queue and queue[0][0] <= (moment := now()):
                due, _, source, target, data = pop(queue)
                tens = int((moment - due) * 100)
                late[tens] = late.get(tens, 0) + 1
                try:
                    fronts[source].sendto(data, homes[target])
                except OSError:
                    pass
    except (EOFError, ConnectionError, KeyboardInterrupt):
        os._exit(0)
