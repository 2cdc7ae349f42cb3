"""Stories that need a third lost disk or a death, and so get five nodes and a relay of their own."""

import time

from .node import Node, Unusable
from .record import Record
from .relay import NODES_PER_LANE, Relay
from .responder import MARK, Responder
from .waiting import in_one_epoch, wait

# Long enough for receipts that were lost to be sent again.
RECEIPTS_S = 2


class Asides:
    """Their nodes have a record of their own. The run's gets only how each story ended."""

    CAST = 5

    def __init__(self, options, record, rng):
        self._options, self._record, self._rng = options, record, rng
        self._relay = Relay(max(self.CAST, NODES_PER_LANE), rng, {})

    def play(self, loss, process_group):
        """Plays them all on links with this loss."""
        cast = self._cast("asides", loss, process_group)
        self._removal_from_a_backup(*cast)
        self._death_in_a_trio(*cast[1:])
        self._removal_in_a_backup(*cast[1:4])

    def _cast(self, name, loss, process_group):
        folder = self._options.out / name
        folder.mkdir()
        record = Record(folder / "record.jsonl")
        nodes = [Node(index, self._options.binary, folder / str(index), self._relay, record, process_group)
                 for index in range(self.CAST)]
        for node in nodes:
            node.start()
            node.take_name(f"{MARK} {node.index}")
        self._relay.change(loss=loss)
        return [Responder(node, nodes, record, self._rng, pace=1) for node in nodes]

    def _removal_from_a_backup(self, restored, inviter, witness, joiner, removed):
        """A backup lacks a join and the joiner's removal of a third. Its first act removes the inviter."""
        group = found(inviter, restored, witness, removed)
        restored.node.back_up()
        inviter.add(group, [joiner.node])
        set_scene(group, inviter, restored, witness, joiner, removed)
        remove(joiner, group, removed)
        set_scene(group, inviter, restored, witness, joiner)
        restored.node.lose_disk(restore=True)
        # Cut off only until it has been asked, so that it can't have heard anyone by then.
        self._relay.change(sides=[{restored.node.index}])
        restored.node.start()
        remove(restored, group, inviter)
        self._relay.change(sides=[])
        id_ = restored.send(group)
        agreed = wait(lambda: are_the_group(group, restored, witness, joiner))
        read = agreed and wait(lambda: id_ in witness.node.shown and id_ in joiner.node.shown)
        self._record.add("old_removal", agreed=agreed, read=read,
                         leaked=any(id_ in out.node.shown for out in (inviter, removed)))

    def _death_in_a_trio(self, sender, holder, joiner, dead):
        """A message finds one holder. The next finds two, and then the dead member is removed."""
        group = found(sender, holder, dead)
        dead.node.kill()
        first = sender.send(group)
        wait(lambda: first in holder.node.shown)
        sender.add(group, [joiner.node])
        if not wait(lambda: in_one_epoch([sender.node, holder.node, joiner.node], group)):
            raise Unusable("nobody could join a trio with a dead member")
        second = sender.send(group)

        def state(id_):
            return sender.node.client.get(f"/v1/groups/{group}/messages/{id_}")["state"]

        wait(lambda: second in holder.node.shown and second in joiner.node.shown)
        time.sleep(RECEIPTS_S)
        wait(lambda: state(second) == "saved")
        before = state(second)
        remove(sender, group, dead)
        wait(lambda: state(second) == "saved")
        self._record.add("death", before=before, after=state(second), first=state(first))

    def _removal_in_a_backup(self, restored, inviter, returner):
        """A removal waits in a backup. It is carried out, its target is invited again, and the backup restored."""
        group = found(inviter, restored, returner)
        # A node that has just started, and hears nobody, does not sign at once.
        self._relay.change(sides=[{restored.node.index}])
        restored.node.kill()
        restored.node.start()
        remove(restored, group, returner)
        restored.node.back_up()
        self._relay.change(sides=[])
        set_scene(group, inviter, restored)
        inviter.add(group, [returner.node])
        set_scene(group, inviter, restored, returner)
        restored.node.lose_disk(restore=True)
        restored.node.start()
        # The message goes out only once the node has listened, and so after any second signature.
        id_ = restored.send(group)
        read = wait(lambda: id_ in inviter.node.shown and id_ in returner.node.shown)
        stayed = read and wait(lambda: are_the_group(group, inviter, restored, returner))
        self._record.add("waiting_removal", read=read, stayed=stayed)


def found(founder, *others):
    _, created = founder.call("found", None, "POST", "/v1/groups", {"name": MARK})
    founder.add(created["id"], [other.node for other in others])
    set_scene(created["id"], founder, *others)
    return created["id"]


def remove(starter, group, member):
    person = member.node.person
    starter.call("remove", group, "DELETE", f"/members/{person}", people=[person])


def set_scene(group, *members):
    if not wait(lambda: are_the_group(group, *members)):
        raise Unusable(f"nodes {[member.node.index for member in members]} of the asides never agreed")


def are_the_group(group, *members):
    """Whether these are in one epoch, which lists nobody else."""
    nodes = [member.node for member in members]
    # The first may move on between two requests, so every roster is looked at.
    return in_one_epoch(nodes, group) and all(
        set(node.client.get(f"/v1/groups/{group}")["epoch"]["roster"]) == {it.person for it in nodes}
        for node in nodes)
