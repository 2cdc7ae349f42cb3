"""Memory, disk and start-up: three real nodes with the real store, on loopback.

Any further members are real identities whose devices are switched off.
"""

import contextlib
import itertools
import random
import statistics
import string
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from node import Node
from simulated import GROUPS_A_NODE, SIZES

HISTORIES = [1_000, 10_000, 100_000, 300_000, 1_000_000]
DISK_HISTORIES = [100_000, 300_000]
# Joins and removals. At the stated rate a group makes 640 a day. The last is about as many as
# three members may make at once: beyond some 2,400 each, they are told to wait.
CHANGES = [120, 300, 1_200, 3_000, 6_000]
# 40 updates an hour in a group of 220 at the stated load. History is epochs as well as messages.
MESSAGES_AN_EPOCH = 1000
# A send waits for its sync, so it takes many at once to write a history in minutes.
CONNECTIONS_A_NODE = 8
STARTS = 5
PATIENCE_S = 300


class Trio:
    """Three running nodes that are in the same groups, and talk in turn."""

    def __init__(self, nodes, absent_cards, groups):
        self.nodes = self.talkers = nodes
        self.absent_cards = absent_cards
        self.sent = {node: 0 for node in nodes}
        founder = nodes[0]
        running_cards = [node.call("GET", "/v1/me")["card"] for node in nodes[1:]]
        found = ("POST", "/v1/groups", {"name": "growth"})
        self.groups = [founder.call(*found)["id"] for _ in range(groups)]
        # The running ones first: among hundreds of absent invitees they take minutes to be found.
        for cards in filter(None, [running_cards, absent_cards]):
            for group in self.groups:
                founder.call("POST", f"/v1/groups/{group}/members", {"cards": cards})
            wait_until(self.agree, "the groups to form")

    def agree(self):
        """Whether all three are in the same epoch of every group."""
        first, *others = (
            {group["id"]: group["epoch"] for group in node.call("GET", "/v1/groups")}
            for node in self.nodes
        )
        return all(other == first for other in others)

    def talk(self, count):
        """Sends `count` more messages, and waits until every node has been shown all so far."""
        senders = self.talkers * CONNECTIONS_A_NODE
        shares = [len(range(at, count, len(senders))) for at in range(len(senders))]
        with ThreadPoolExecutor(len(senders)) as pool:
            list(pool.map(self.send, senders, shares))
        for node, share in zip(senders, shares):
            self.sent[node] += share
        owed = {node: sum(self.sent.values()) - self.sent[node] for node in self.nodes}
        wait_until(lambda: all(n.count_shown() == owed[n] for n in owed), "every message to show")

    def send(self, node, count):
        """One client's part of the talk, with lengths as in the scenarios."""
        connection = node.connect()
        letters = "".join(random.choices(string.ascii_lowercase, k=400))
        for _ in range(count):
            path = f"/v1/groups/{random.choice(self.groups)}"
            text = letters[: int(20 * 20 ** random.random())]
            node.call("POST", f"{path}/messages", {"text": text}, connection)
            if random.randrange(MESSAGES_AN_EPOCH) == 0:
                node.call("POST", f"{path}/refresh", None, connection)

    def change_seats(self, count):
        """Each node in turn removes absent members and invites them again, one after another."""
        path = f"/v1/groups/{self.groups[0]}/members"
        for node in self.nodes:
            for _ in range(count // 2 // len(self.nodes)):
                card = random.choice(self.absent_cards)
                person = node.call("POST", "/v1/cards/read", {"card": card})["id"]
                node.call("DELETE", f"{path}/{person}")
                node.call("POST", path, {"cards": [card]})
            wait_until(self.agree, "the changes to settle")

    def measure(self):
        """Figures of the second node, which joined as most members do."""
        # Reading the logs to their ends takes time, which must not count as the restart's.
        for reader in self.nodes:
            reader.count_shown()
        node = self.nodes[1]
        figures = {"peak MB, busy": node.peak_memory_mb(), "disk MB": node.disk_mb()}
        starts_ms = []
        for _ in range(STARTS):
            node.kill()
            starts_ms.append(node.start())
        # Whatever a node loads only once it is back in its groups counts too.
        began = time.monotonic()
        self.talk(len(self.nodes))
        back_ms = (time.monotonic() - began) * 1e3
        time.sleep(3)
        return figures | {
            "peak MB, restarted": node.peak_memory_mb(),
            "start ms": statistics.median(starts_ms),
            "slowest start ms": max(starts_ms),
            "then chatting ms": back_ms,
        }


def wait_until(holds, what):
    """Polls, and fails the run if it takes absurdly long."""
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.02)


@contextlib.contextmanager
def trio(setup, members, groups):
    """Starts the nodes in a folder that goes when they do."""
    program = setup.programs / "tidewater"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=setup.out)))
        absent_cards = []
        for n in range(3, members):
            nowhere = f"127.9.{n // 250}.{n % 250 + 1}:9"
            with Node(program, folder / str(n), "--advertise", nowhere) as absent:
                absent_cards.append(absent.call("GET", "/v1/me")["card"])
        nodes = [stack.enter_context(Node(program, folder / str(n))) for n in range(3)]
        yield Trio(nodes, absent_cards, groups)


def size(setup):
    """One group, with a thousand messages."""
    for members in SIZES:
        with trio(setup, members, groups=1) as three:
            three.talk(1000)
            yield {"members": members, **three.measure()}


def groups(setup):
    """Groups of ten, with a thousand messages among them."""
    for count in GROUPS_A_NODE:
        with trio(setup, members=10, groups=count) as three:
            three.talk(1000)
            yield {"groups a node": count, **three.measure()}


def history(setup):
    """One group of three, which keeps talking. The first node is never restarted."""
    with trio(setup, members=3, groups=1) as three:
        for messages in HISTORIES:
            three.talk(messages - sum(three.sent.values()))
            founder = three.nodes[0]
            epochs = founder.call("GET", "/v1/groups")[0]["epoch"]["id"]["height"]
            row = {"messages": messages, "epochs": epochs, **three.measure()}
            yield row | {"peak MB, never restarted": founder.peak_memory_mb()}


def disk(setup):
    """Bytes of the whole data folder for each message, with the app's index built and all unread.

    The second node writes a third of the messages, or else none, as in a large group.
    """
    for writes, count in itertools.product([True, False], DISK_HISTORIES):
        with trio(setup, members=3, groups=1) as three:
            node = three.nodes[1]
            node.call("POST", f"/v1/groups/{three.groups[0]}/accept")
            three.talkers = [other for other in three.nodes if writes or other is not node]
            three.talk(count)
            without_index = node.disk_mb()
            began = time.monotonic()
            node.call("GET", "/v1/app/conversations")
            index_s, began = time.monotonic() - began, time.monotonic()
            found = node.call("GET", "/v1/app/search?text=~")
            while found["more"]:
                found = node.call("GET", f"/v1/app/search?text=~&before={found['before']}")
            yield {
                "messages": count,
                "its own, %": 100 * three.sent[node] / count,
                "bytes each": node.disk_mb() * 1e6 / count,
                "without the index": without_index * 1e6 / count,
                "indexing, s": index_s,
                "a search that finds nothing, s": time.monotonic() - began,
            }


def churn(setup):
    """One group of ten, whose history is joins and removals instead of messages."""
    with trio(setup, members=10, groups=1) as three:
        for before, changes in zip([0, *CHANGES], CHANGES):
            began = time.monotonic()
            three.change_seats(changes - before)
            each_ms = (time.monotonic() - began) * 1e3 / (changes - before)
            yield {"joins and removals": changes, "ms each": each_ms, **three.measure()}
