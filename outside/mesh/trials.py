"""Troubles that come one at a time, before the load, so that what must happen is not in doubt."""

from .responder import MARK
from .waiting import height, in_one_epoch, wait

# A petabyte, which puts any disk within its reserve.
HUGE_RESERVE_MB = 10**9
# Asking every member takes a while, and the relay needs the interpreter too.
POLL_S = 0.1


class Trials:
    """Each trial troubles one member of a group in which everyone is running and seated."""

    def __init__(self, group, members, relay, record):
        self._group, self._members, self._relay, self._record = group, members, relay, record
        self._nodes = [member.node for member in members]

    def run(self, rng):
        """Runs all trials, each on members of its own."""
        stray, bridge, mover, full, other = rng.sample(self._members, 5)
        self._chain(stray, bridge, other)
        self._move(mover, other)
        self._full_disk(full, other)

    def _chain(self, stray, bridge, other):
        self._relay.change(narrows={stray.node.index: bridge.node.index})
        self._exchange("chain", stray, other)
        self._relay.change(narrows={})

    def _move(self, mover, other):
        mover.node.move()
        self._exchange("move", mover, other)

    def _exchange(self, trouble, one, other):
        """Both refresh at once, and then write. Everyone is to agree, and to read both."""
        before = height(other.node, self._group)
        for member in (one, other):
            member.call("refresh", self._group, "POST", "/refresh")
        began = self._record.now()
        agreed = self._agree_above(before)
        seconds = self._record.now() - began
        sent = {member.node: member.send(self._group) for member in (one, other)}
        read = wait(lambda: all(self._is_read(id_, but=[node]) for node, id_ in sent.items()))
        one.node.note("exchange", trouble=trouble, agreed=agreed, seconds=seconds, read=read)

    def _full_disk(self, full, other):
        node, here = full.node, f"/v1/groups/{self._group}"
        node.kill()
        node.start("--reserve-mb", str(HUGE_RESERVE_MB))
        status, reply = node.client.call("POST", f"{here}/messages", {"text": f"{MARK} no room"})
        id_, before = other.send(self._group), height(node, self._group)
        full.call("refresh", self._group, "POST", "/refresh")
        agreed = self._agree_above(before)
        wait(lambda: self._is_read(id_, but=[node, other.node]))
        holders = other.node.client.get(f"{here}/messages/{id_}")["holders"]
        shortage = node.client.get(here)["shortage"]
        node.kill()
        node.start()
        node.note("full_disk", status=status, reply=reply, shortage=shortage, agreed=agreed,
                  holders=holders, caught_up=wait(lambda: id_ in node.shown))

    def _agree_above(self, before):
        return wait(lambda: height(self._nodes[0], self._group) > before
                    and in_one_epoch(self._nodes, self._group), POLL_S)

    def _is_read(self, id_, but):
        return all(id_ in node.shown for node in self._nodes if node not in but)
