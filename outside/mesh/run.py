"""A whole run: set-up, a long absence, load with faults, quiet, and a last look at everything."""

import random
import time

from . import faults
from .node import Node, Unusable, doomed_process_group
from .probes import probe
from .relay import Relay
from .responder import MARK, Responder

# Two seconds more than the ten that the brief allows, to see that agreement lasts.
QUIET_S = 12
# How long to wait for what is promised "eventually". It only ends a run that would hang.
PATIENCE_S = 90


class Run:
    """Drives the nodes. `settled(entries)` says whether nothing more is awaited."""

    def __init__(self, options, record, settled):
        self._options, self._record, self._settled = options, record, settled
        self._relay = Relay(options.nodes, self._rng("relay"), {"text or name": MARK.encode()})
        self._nodes, self._responders = [], []

    def play(self):
        """Runs to the end. No process outlives this call."""
        options = self._options
        with doomed_process_group() as process_group:
            for index in range(options.nodes):
                folder = options.out / "nodes" / str(index)
                node = Node(index, options.binary, folder, self._relay, self._record, process_group)
                self._nodes.append(node)
                self._responders.append(Responder(node, self._nodes, self._record, self._rng(index)))
            everyone = self._set_up()
            self._relay.loss = self._rng("loss").choice([0.02, 0.05, 0.1])
            self._record.add("load", seed=options.seed, loss=self._relay.loss)
            self._absence(everyone)
            self._load()
            self._quiet()
            self._last_look()

    def _rng(self, purpose):
        return random.Random(f"{self._options.seed}/{purpose}")

    def _set_up(self):
        rng, count = self._rng("groups"), len(self._nodes)
        for node in self._nodes:
            node.start()
            _, me = node.client.call("PUT", "/v1/me", {"name": f"{MARK} {node.index}"})
            node.person, node.card = me["id"], me["card"]
            self._overhear(f"ID of node {node.index}", node.person)
        groups = []
        for size in (count, count * 2 // 3, count // 2, 5, 3, 2):
            founder, *others = rng.sample(self._responders, size)
            _, created = founder.call("found", None, "POST", "/v1/groups", {"name": MARK})
            group, nodes = created["id"], [other.node for other in others]
            self._overhear(f"ID of group {group[:8]}", group)
            if size == count:
                probe(founder.node, group, nodes[0])
            founder.add(group, nodes)
            if not _wait(lambda: _in_one_epoch([founder.node, *nodes], group)):
                raise Unusable(f"a group of {size} did not form on clean links")
            groups.append(group)
        return groups[0]

    def _overhear(self, name, hexadecimal):
        self._relay.secrets = {**self._relay.secrets, name: bytes.fromhex(hexadecimal)}

    def _absence(self, group):
        """One node misses hundreds of epochs, and the messages sent in them."""
        absent, busy = self._rng("absence").sample(self._responders, 2)
        absent.node.kill()
        first = _height(busy.node, group)
        for epoch in range(self._options.absence):
            height = _height(busy.node, group)
            busy.call("refresh", group, "POST", "/refresh")
            if not _wait(lambda: _height(busy.node, group) > height):
                break
            if epoch % 20 == 0:
                busy.send(group)
        behind, began = _height(busy.node, group) - first, self._record.now()
        absent.node.start()
        back = _wait(lambda: _in_one_epoch([absent.node, busy.node], group))
        absent.node.note("absence", wanted=self._options.absence, behind=behind, back=back,
                         seconds=self._record.now() - began,
                         stats=absent.node.client.get("/v1/stats"))

    def _load(self):
        duration = self._options.duration
        for responder in self._responders:
            responder.begin()
        steps = faults.plan(self._rng("faults"), len(self._nodes), duration)
        faults.inflict(steps, duration, self._responders, self._relay, self._record)
        for responder in self._responders:
            responder.stop()

    def _quiet(self):
        faults.heal(self._relay, self._record)
        for node in self._nodes:
            if node.paused:
                node.resume()
            elif not node.client:
                node.start()
        for responder in self._responders:
            responder.join()
        self._record.add("quiet")
        began = time.monotonic()
        while (waited := time.monotonic() - began) < PATIENCE_S:
            self._survey()
            if waited > QUIET_S and self._settled(self._record.entries()):
                return
            time.sleep(0.25 if waited < QUIET_S else 2)

    def _survey(self):
        began = self._record.now()
        views = [node.client.get("/v1/groups") or [] for node in self._nodes]
        self._record.add("survey", began=began, views=views)
        for responder, groups in zip(self._responders, views):
            responder.withdraw_questions(groups)

    def _last_look(self):
        self._survey()
        for node in self._nodes:
            node.note("log", events=node.client.log())
            node.note("stats", stats=node.client.get("/v1/stats"))
        for node in self._nodes:
            secrets = {"text or name": MARK, "token": node.client.token}
            node.kill()
            for file in filter(lambda path: path.is_file(), node.folder.rglob("*")):
                content = file.read_bytes()
                found = [name for name, secret in secrets.items() if secret.encode() in content]
                node.note("file", name=file.name, found=found)
        relay = self._relay
        self._record.add("wire", datagrams=relay.datagrams, largest=relay.largest,
                         found=sorted(relay.overheard))


def _epoch(node, group):
    view = node.client.get(f"/v1/groups/{group}")
    return view and view["epoch"] and view["epoch"]["id"]


def _height(node, group):
    return (_epoch(node, group) or {"height": 0})["height"]


def _in_one_epoch(nodes, group):
    epochs = [_epoch(node, group) for node in nodes]
    return all(epoch and epoch == epochs[0] for epoch in epochs)


def _wait(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.005)
    return True
