"""Stories of what a client is told beside its inbox: requests, roll calls, waits, and messages out of turn."""

import time

from .asides import Asides, are_the_group, found, remove, set_scene
from .responder import MARK
from .waiting import wait

# Longer than the 4 s after which a node that has just started signs a removal by what it has.
ALONE_S = 6
# Long enough for what must not arrive to have done so.
ARRIVAL_S = 3
# After a lost disk, how long a user waits before going on without a member who is out of reach.
PASS_OVER_S = 40
ROLL_CALL_EVERY_S = 1
POLL_S = 0.05


class ClientAsides(Asides):
    """Five more nodes, who are strangers to each other at first."""

    def play(self, loss, process_group):
        """Plays them all on links with this loss."""
        cast = self._cast("client-asides", loss, process_group)
        self._requests(*cast)
        self._roll_call(*cast[1:])
        self._gaps(*cast[1:])
        self._lone_start(*cast[1:4])
        self._leftover(*cast[2:])

    def _requests(self, host, first, second, third, fourth):
        """Of four strangers' groups, one is accepted, one written in, one declined, and one's inviter blocked."""
        def is_request(group):
            return host.node.client.get(f"/v1/groups/{group}")["is_request"]

        def knows(group):
            return any(view["id"] == group for view in host.node.client.get("/v1/groups"))

        group = found(first, host)
        seen = {"stranger": is_request(group)}
        host.node.kill()
        host.node.start()
        seen["restarted"] = is_request(group)
        host.call("accept", group, "POST", "/accept")
        seen.update(accepted=is_request(group), acquaintance=is_request(found(first, host)))
        group = found(second, host)
        host.send(group)
        seen["written_in"] = is_request(group)
        group = found(third, host)
        host.call("decline", group, "DELETE", "")
        seen["declined"] = wait(lambda: are_the_group(group, third) and not knows(group), POLL_S)
        host.call("block", None, "PUT", f"/v1/blocked/{fourth.node.person}")
        _, created = fourth.call("found", None, "POST", "/v1/groups", {"name": MARK})
        fourth.add(created["id"], [host.node])
        time.sleep(ARRIVAL_S)
        seen["blocked"] = not knows(created["id"])
        self._record.add("requests", **seen)

    def _roll_call(self, sender, near, far, joiner):
        """An order misses one member and a later joiner. Another acknowledges it while cut off, and is killed."""
        group = accepted(sender, near, far)
        names = {near.node.person: "near", far.node.person: "far", joiner.node.person: "joiner"}
        self._relay.change(sides=[{far.node.index}])
        id_ = write(sender, group, acknowledge="everyone")
        wait(lambda: id_ in near.node.shown)
        sender.add(group, [joiner.node])

        def roll():
            _, lists = sender.call("roll_call", group, "POST", f"/messages/{id_}/roll-call")
            return {key: sorted(names[person] for person in people) for key, people in lists.items()}

        wait(lambda: roll()["reached"], ROLL_CALL_EVERY_S)
        apart = roll()
        self._relay.change(sides=[{far.node.index}, {near.node.index}])
        near.call("acknowledge", group, "POST", f"/messages/{id_}/acknowledge")
        near.node.kill()
        near.node.start()
        self._relay.change(sides=[])
        wait(lambda: (now := roll())["acknowledged"] and not now["missing"], ROLL_CALL_EVERY_S)
        healed = roll()
        events = [names[word["by"]] for event in sender.node.client.log()
                  if (word := event["what"].get("acknowledged")) and word["id"] == id_]
        self._record.add("roll_call", apart=apart, healed=healed, events=events)

    def _gaps(self, sender, holder, reader, joiner):
        """A reader misses two messages, and then meets only a joiner, who holds just the second.

        That happens in two groups at once. In one of them the second is urgent.
        """
        groups = {urgent: accepted(sender, holder, reader) for urgent in (True, False)}
        self._relay.change(sides=[{reader.node.index}])
        ids = {}
        for urgent, group in groups.items():
            first = write(sender, group)
            wait(lambda: first in holder.node.shown)
            sender.add(group, [joiner.node])
            wait(lambda: _roster(sender, group) == _roster(joiner, group) and len(_roster(sender, group)) == 4)
            ids[urgent] = [first, write(sender, group, urgent=urgent)]
            wait(lambda: ids[urgent][1] in joiner.node.shown)
        self._relay.change(sides=[{reader.node.index, joiner.node.index}])
        began, seconds = self._record.now(), {}
        for urgent in groups:
            wait(lambda: offers(reader, ids[urgent]), POLL_S)
            seconds[urgent] = self._record.now() - began
        apart = {urgent: offers(reader, ids[urgent]) for urgent in groups}
        self._relay.change(sides=[])
        for urgent in groups:
            wait(lambda: reader.node.shown.issuperset(ids[urgent]))
            self._record.add("gap", urgent=urgent, seconds=seconds[urgent], apart=apart[urgent],
                             healed=offers(reader, ids[urgent]))

    def _lone_start(self, restored, witness, removed):
        """A node is put back to before a removal of its own, and writes while it hears nobody."""
        group = accepted(restored, witness, removed)
        restored.node.back_up()
        remove(restored, group, removed)
        set_scene(group, restored, witness)
        restored.node.lose_disk(restore=True)
        self._relay.change(sides=[{restored.node.index}])
        restored.node.start()
        id_ = write(restored, group)
        time.sleep(ALONE_S)
        alone = restored.node.client.get(f"/v1/groups/{group}/messages/{id_}")["state"]
        # One who hears only the removed member may seal for them, so the witness comes first.
        self._relay.change(sides=[{removed.node.index}])
        read = wait(lambda: id_ in witness.node.shown)
        self._relay.change(sides=[])
        time.sleep(ARRIVAL_S)
        self._record.add("lone_start", alone=alone, read=read, leaked=bool(offers(removed, [id_])))

    def _leftover(self, holder, sender, joiner):
        """A message waits in a backup. Restored, its sender meets only a later joiner, who has read the next.

        It has to wait for the first reader, who is cut off, until its user passes them over.
        """
        group = accepted(sender, holder)
        self._relay.change(sides=[{sender.node.index}])
        sender.node.kill()
        sender.node.start()
        ids = [write(sender, group)]
        sender.node.back_up()
        self._relay.change(sides=[])
        wait(lambda: ids[0] in holder.node.shown)
        sender.add(group, [joiner.node])
        set_scene(group, sender, holder, joiner)
        joiner.call("accept", group, "POST", "/accept")
        ids.append(write(sender, group))
        wait(lambda: ids[1] in joiner.node.shown and ids[1] in holder.node.shown)
        sender.node.lose_disk(restore=True)
        self._relay.change(sides=[{holder.node.index}])
        sender.node.start()
        time.sleep(PASS_OVER_S)
        get = sender.node.client.get
        is_named = wait(lambda: get(f"/v1/groups/{group}")["unheard"] == [holder.node.person], POLL_S)
        state = get(f"/v1/groups/{group}/messages/{ids[0]}")["state"]
        sender.call("pass_over", group, "DELETE", f"/unheard/{holder.node.person}")
        wait(lambda: len(offers(joiner, ids)) > 1, POLL_S)
        self._relay.change(sides=[])
        last = write(sender, group)
        wait(lambda: last in holder.node.shown and last in joiner.node.shown)
        self._record.add("leftover", joiner=offers(joiner, ids), holder=offers(holder, ids), state=state,
                         names_only_the_holder=is_named)


def accepted(founder, *others):
    group = found(founder, *others)
    for other in others:
        other.call("accept", group, "POST", "/accept")
    return group


def write(sender, group, **extras):
    _, reply = sender.call("send", group, "POST", "/messages", {"text": MARK, **extras})
    return reply["id"]


def _roster(member, group):
    view = member.node.client.get(f"/v1/groups/{group}")
    return view["epoch"]["roster"] if view and view["epoch"] else []


def offers(reader, ids):
    """How the reader was given these messages, in its log's order: the kind of event, and the place in `ids`."""
    return [[kind, ids.index(body["id"])] for event in reader.node.client.log()
            for kind, body in event["what"].items() if kind in ("shown", "ahead", "late") and body["id"] in ids]
