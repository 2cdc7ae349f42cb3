"""A whole run: set-up, a long absence, trials, load with faults, quiet, a last look, and the asides."""

import random
import time

from . import answers, faults
from .asides import Asides
from .client_asides import ClientAsides
from .node import Node, Unusable, doomed_process_group
from .organisation_asides import OrganisationAsides
from .probes import probe
from .relay import Relay
from .responder import MARK, Responder
from .trials import Trials
from .waiting import PATIENCE_S, height, in_one_epoch, wait

# Two seconds more than the ten that the brief allows, to see that agreement lasts.
QUIET_S = 12
# Groups of 64 or more commit and heal in another way. This one leaves some people to invite, and
# storms of removals can take it below that size, so the change between the two ways is tried too.
LARGE_NODES, LARGE_GROUP = 80, 72
# Such a run has the other groups, and the requests a second, of a run with this many nodes.
USUAL_NODES = 14


class Run:
    """Drives the nodes. `settled(entries)` says whether nothing more is awaited."""

    def __init__(self, options, record, settled):
        self._options, self._record, self._settled = options, record, settled
        self._relay = Relay(options.nodes, self._rng("relay"), {"text or name": MARK.encode()})
        self._asides = Asides(options, record, self._rng("asides"))
        self._client_asides = ClientAsides(options, record, self._rng("client asides"))
        self._organisation_asides = OrganisationAsides(options, record, self._rng("organisation asides"))
        self._nodes, self._responders = [], []

    def play(self):
        """Runs to the end. No process outlives this call."""
        options = self._options
        pace = USUAL_NODES / options.nodes if options.large else 1
        with doomed_process_group() as process_group:
            for index in range(options.nodes):
                folder = options.out / "nodes" / str(index)
                node = Node(index, options.binary, folder, self._relay, self._record, process_group)
                self._nodes.append(node)
                responder = Responder(node, self._nodes, self._record, self._rng(index), pace)
                self._responders.append(responder)
            group, members = self._set_up()
            self._relay.change(loss=self._rng("loss").choice([0.02, 0.05, 0.1]))
            self._record.add("load", seed=options.seed, loss=self._relay.conditions.loss)
            self._absence(group, members)
            Trials(group, members, self._relay, self._record).run(self._rng("trials"))
            self._load()
            self._quiet()
            self._last_look()
            self._asides.play(self._relay.conditions.loss, process_group)
            self._client_asides.play(self._relay.conditions.loss, process_group)
            # These wait for over two minutes, and date a theft by the clock.
            if not options.ci:
                self._organisation_asides.play(self._relay.conditions.loss, process_group)

    def _rng(self, purpose):
        return random.Random(f"{self._options.seed}/{purpose}")

    def _set_up(self):
        """Forms the groups, and returns the largest with its members."""
        rng, count = self._rng("groups"), len(self._nodes)
        largest, count = (LARGE_GROUP, USUAL_NODES) if self._options.large else (count, count)
        for node in self._nodes:
            node.start()
            node.take_name(f"{MARK} {node.index}")
            self._overhear(f"ID of node {node.index}", node.person)
        groups = []
        for size in (largest, count * 2 // 3, count // 2, 5, 3, 2):
            founder, *others = rng.sample(self._responders, size)
            _, created = founder.call("found", None, "POST", "/v1/groups", {"name": MARK})
            group, nodes = created["id"], [other.node for other in others]
            self._overhear(f"ID of group {group[:8]}", group)
            if size == largest:
                probe(founder.node, group, nodes[0])
            founder.add(group, nodes)
            if not wait(lambda: in_one_epoch([founder.node, *nodes], group)):
                raise Unusable(f"a group of {size} did not form on clean links")
            groups.append((group, [r for r in self._responders if r is founder or r in others]))
        return groups[0]

    def _overhear(self, name, hexadecimal):
        self._relay.change(secrets={**self._relay.conditions.secrets, name: bytes.fromhex(hexadecimal)})

    def _absence(self, group, members):
        """One node misses hundreds of epochs, and the messages sent in them."""
        absent, busy = self._rng("absence").sample(members, 2)
        absent.node.kill()
        first = height(busy.node, group)
        for epoch in range(self._options.absence):
            before = height(busy.node, group)
            busy.call("refresh", group, "POST", "/refresh")
            if not wait(lambda: height(busy.node, group) > before):
                break
            if epoch % 20 == 0:
                busy.send(group)
        behind, began = height(busy.node, group) - first, self._record.now()
        absent.node.start()
        back = wait(lambda: in_one_epoch([absent.node, busy.node], group))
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
        self._record.add("quiet", lag=self._relay.take_lag())
        began = time.monotonic()
        while (waited := time.monotonic() - began) < PATIENCE_S:
            self._survey()
            if waited > QUIET_S and self._settled(self._record.entries()):
                return
            time.sleep(0.25 if waited < QUIET_S else 2)

    def _survey(self):
        began = self._record.now()
        views = [node.client.get("/v1/groups") or [] for node in self._nodes]
        self._record.add("survey", began=began, views=views, lag=self._relay.take_lag())
        for responder, groups in zip(self._responders, views):
            responder.withdraw_questions(groups)

    def _last_look(self):
        self._survey()
        for node in self._nodes:
            node.note("log", events=node.client.log())
            node.note("stats", stats=node.client.get("/v1/stats"))
        # A node has no index until the app's routes are first used.
        forgetful = self._rng("index").choice(self._responders)
        answers.ask(forgetful)
        forgetful.node.lose_index()
        for responder in self._responders:
            answers.ask(responder)
        for node in self._nodes:
            node.kill_and_search()
        self._record.add("wire", **self._relay.wire())
