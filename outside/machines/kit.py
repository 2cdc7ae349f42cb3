"""What is made beforehand and carried to every machine: each node's folder, the cards, and the groups."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from mesh.node import Node, doomed_process_group
from mesh.organisation import Charter, enrol
from mesh.record import Record
from mesh.responder import MARK

FIRST_PORT = 10000
LARGEST_GROUP = 500
TEAMS = 80
TEAM_SIZES = (3, 3, 4, 5, 6, 8, 12, 30)
# These have a part to play, so they start no updates of their own and nobody removes them.
PARTS = ("officer", "confirmer", "lost", "heir")


class Network:
    """The machines' own network, in place of the relay. Node `n` runs on machine `n` modulo their number."""

    def __init__(self, hosts):
        self._hosts = hosts

    def address(self, node):
        return f"{self._hosts[node % len(self._hosts)]}:{FIRST_PORT + node}"

    def listen(self, node):
        return f"0.0.0.0:{FIRST_PORT + node}"

    def attach(self, node, listen):
        """Nothing has to be told where a node is."""

    def detach(self, node):
        """Nor that it has gone."""


def make(folder, binary, hosts, count, seed):
    """Makes an organisation, enrols everyone but the lost device's heir, and draws the groups."""
    rng = random.Random(f"{seed}/kit")
    # The officer enrols the heir by hand, so those two are on one machine.
    order = [0, 1, 2, len(hosts)]
    order += rng.sample([node for node in range(count) if node not in order], count - len(order))
    parts = dict(zip((*PARTS, "restored", "wiped"), order))
    talkers = order[len(PARTS):]
    everyone = [node for node in order if node != parts["heir"]][:LARGEST_GROUP]
    groups = [everyone] + [rng.sample(talkers, rng.choice(TEAM_SIZES)) for _ in range(TEAMS)]
    folder.mkdir(parents=True)
    record, charter = Record(folder / "making.jsonl"), Charter(binary, folder / "charter")
    with doomed_process_group() as process_group:
        nodes = [Node(index, binary, folder / "nodes" / str(index), Network(hosts), record, process_group, "warn")
                 for index in range(count)]
        officer = nodes[parts["officer"]]
        officer.start()
        officer.take_name(f"{MARK} {officer.index}")
        charter.make_officer(officer)

        def prepare(node):
            node.start()
            node.take_name(f"{MARK} {node.index}")
            if node.index != parts["heir"]:
                enrol(officer, node)
            node.kill()

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(prepare, (node for node in nodes if node is not officer)))
        officer.kill()
    people = [{"index": node.index, "person": node.person, "card": node.card} for node in nodes]
    kit = {"seed": seed, "hosts": hosts, "people": people, "parts": parts, "groups": groups}
    (folder / "kit.json").write_text(json.dumps(kit))


def load(folder):
    """What `make` drew."""
    kit = SimpleNamespace(**json.loads((folder / "kit.json").read_text()))
    kit.people = [SimpleNamespace(**person) for person in kit.people]
    return kit
