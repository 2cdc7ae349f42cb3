"""What docs/ promise to a member who is behind another, has moved, has a full disk, is restored, or outlives another."""

from .epochs import CONVERGENCE_S


def troubled_members_take_part(history):
    """A member who reaches only one other, or has a new address, changes keys and chats with all"""
    for trial in history.of("exchange"):
        name = f"node {trial['node']}'s {trial['trouble']}"
        yield trial["agreed"], f"the group never agreed after {name}"
        yield trial["read"], f"not everyone read what was sent after {name}"


def troubled_members_converge_in_time(history):
    """Their group is in one epoch within ten seconds of their updates"""
    for trial in history.of("exchange"):
        yield (trial["seconds"] <= CONVERGENCE_S,
               f"it took {trial['seconds']:.1f} s after node {trial['node']}'s {trial['trouble']}")


def a_full_disk_stops_only_messages(history):
    """A node at its reserve says so, acknowledges nothing, changes keys, and catches up later"""
    for trial in history.of("full_disk"):
        node, answer = trial["node"], (trial["status"], (trial["reply"] or {}).get("error"))
        yield answer == (503, "disk_full"), f"node {node} answered a send with {answer}"
        yield trial["shortage"] == "disk", f"node {node} reported a shortage of {trial['shortage']}"
        yield history.person[node] not in trial["holders"], f"node {node} acknowledged a message"
        yield trial["agreed"], f"node {node}'s refresh was not carried out everywhere"
        yield trial["caught_up"], f"node {node} never got what it had missed"


def a_removal_from_a_backup_undoes_nothing(history):
    """A restored node's first removal overturns no join or removal that its backup lacks"""
    for story in history.of("old_removal"):
        yield story["agreed"], "the group never came to be the restored node, the witness and the joiner"
        yield story["read"], "its members did not all read the restored node's message"
        yield not story["leaked"], "someone who had been removed read it"


def the_dead_do_not_hold_up_saving(history):
    """A message with one holder is not saved, and does not keep the next from being saved"""
    for story in history.of("death"):
        yield story["before"] == "saved", f"the next was {story['before']} before the removal"
        yield story["after"] == "saved", f"the next was {story['after']} after the removal"
        yield story["first"] == "sent", f"the message with one holder is {story['first']}"


def a_removal_in_a_backup_is_signed_once(history):
    """A removal that waited in a backup does not end a later seat when that is restored"""
    for story in history.of("waiting_removal"):
        yield story["read"], "the restored node's message did not reach both others"
        yield story["stayed"], "the member who had been invited again did not stay"
