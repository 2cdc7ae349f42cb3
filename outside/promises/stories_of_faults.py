"""Stories of one member's trouble: an absence, one link, a move, no room, a backup, a death, a lost device."""

import time
from asyncio import sleep
from functools import partial

from relay import MARK
from stage import ARRIVAL_S, Actor, Stage, Story
from world import PASS_OVER_S

ABSENCE_EPOCHS = 400
MOST_COMMITS_TO_REJOIN = 16
CALM_S = 10
ALONE_S = 6  # Longer than the 4 s after which a node that has just started signs a removal by what it has.
PETABYTE_MB = 10**9  # It puts any disk within its reserve.


async def is_above(actor: Actor, group: str, height: int) -> bool:
    return (await actor.sees(group, "epoch", "id", "height") or 0) > height


async def refresh(s: Stage, group: str, *starters: Actor) -> None:
    before = await starters[0].sees(group, "epoch", "id", "height")
    for starter in starters:
        await starter.do("POST", f"{group}/refresh")
    await s.eventually("a refresh is carried out", partial(is_above, starters[0], group, before))


async def exchange(s: Stage, group: str, trouble: str, *pair: Actor) -> None:
    """Both refresh at once, and then write. Everyone is to agree, and to read both."""
    began = time.time()
    await refresh(s, group, *pair)
    await s.agree(group, *s.cast)
    took = time.time() - began
    s.expect(f"after {trouble} all agree in time ({took:.1f} s)", took <= CALM_S, clause="slow_story")
    for sender in pair:
        await s.read(await sender.write(group), *(actor for actor in s.cast if actor is not sender))


async def troubled_members(s: Stage, other: Actor, absent: Actor, stray: Actor, bridge: Actor, mover: Actor) -> None:
    """Of fourteen members, one misses 400 epochs. Then one has a link to only one other, and then one moves."""
    while len(s.cast) < 14:
        await s.enter()
    group = await s.found(*s.cast)
    await absent.kill(examine=False)
    missed = []
    for epoch in range(ABSENCE_EPOCHS):
        await refresh(s, group, other)
        if epoch % 20 == 0:
            missed.append(await other.write(group))
    await absent.start()
    await s.agree(group, *s.cast)
    commits = (await absent.do("GET", "/v1/stats"))["commits_processed"]
    s.expect(f"it comes back without a replay ({commits} commits)", commits <= MOST_COMMITS_TO_REJOIN)
    await s.eventually("it reads what it missed", lambda: absent.has_read(*missed))
    s.cut_off([stray], but_for=bridge)
    await exchange(s, group, "a cut", stray, other)
    s.cut_off()
    await s.move(mover)
    await exchange(s, group, "a move", mover, other)


async def disk_at_its_reserve(s: Stage, full: Actor, sender: Actor, first: Actor, second: Actor) -> None:
    """It says so, takes and acknowledges no message, and changes keys. What it missed arrives later."""
    group = await s.found(sender, full, first, second)
    full.flags = ["--reserve-mb", str(PETABYTE_MB)]
    await full.restart()
    status, reply = await full.ask("POST", f"/v1/groups/{group}/messages", {"text": MARK})
    s.expect("its answer to a send", [status, reply.get("error")], [503, "disk_full"])
    message = await sender.write(group)
    await refresh(s, group, full)
    await s.agree(group, *s.cast)
    await s.read(message, first, second)
    holders = (await sender.do("GET", f"{group}/messages/{message}"))["holders"]
    s.expect("it acknowledged a message", full.person in holders, False)
    s.expect("its shortage", await full.sees(group, "shortage"), "disk")
    full.flags = []
    await full.restart()
    await s.read(message, full)


async def removal_from_a_backup(
    s: Stage, restored: Actor, inviter: Actor, witness: Actor, joiner: Actor, removed: Actor
) -> None:
    """A backup lacks a join, and the joiner's removal of a third. Its first act removes the inviter."""
    group = await s.found(inviter, restored, witness, removed)
    await restored.back_up()
    await inviter.add(group, joiner)
    await s.agree(group, *s.cast)
    await joiner.remove(group, removed)
    await s.agree(group, inviter, restored, witness, joiner)
    s.cut_off([restored])  # Only until it has been asked, so that it can't have heard anyone by then.
    await restored.restart("restore")
    await restored.remove(group, inviter)
    s.cut_off()
    message = await restored.write(group)
    await s.agree(group, restored, witness, joiner)
    await s.read(message, witness, joiner)
    s.expect("what the removed got", inviter.offers(message) + removed.offers(message), [])


async def removal_in_a_backup(s: Stage, restored: Actor, inviter: Actor, returner: Actor) -> None:
    """A removal waits in a backup. It is carried out, its person is invited again, and the backup is restored."""
    group = await s.found(inviter, restored, returner)
    s.cut_off([restored])  # A node that has just started, and hears nobody, does not sign at once.
    await restored.restart()
    await restored.remove(group, returner)
    await restored.back_up()
    s.cut_off()
    await s.agree(group, inviter, restored)
    await inviter.add(group, returner)
    await s.agree(group, *s.cast)
    await restored.restart("restore")
    # The message goes out only once the node has listened, and so after any second signature.
    await s.read(await restored.write(group), inviter, returner)
    await s.agree(group, *s.cast)


async def lone_start(s: Stage, restored: Actor, witness: Actor, removed: Actor) -> None:
    """A node is put back to before a removal of its own, and writes while it hears nobody."""
    group = await s.found(restored, witness, removed)
    await restored.back_up()
    await restored.remove(group, removed)
    await s.agree(group, restored, witness)
    s.cut_off([restored])
    await restored.restart("restore")
    message = await restored.write(group)
    await sleep(ALONE_S)
    s.expect("alone, its message waits", "waiting" in await restored.state(group, message))
    s.cut_off()
    await s.read(message, witness)
    await sleep(ARRIVAL_S)
    s.expect("what the removed member got", removed.offers(message), [])


async def message_in_a_backup(s: Stage, sender: Actor, holder: Actor, joiner: Actor) -> None:
    """Restored, its sender meets only a later joiner, who has read the next. The first reader is cut off."""
    group = await s.found(sender, holder)
    s.cut_off([sender])
    await sender.restart()
    first = await sender.write(group)
    await sender.back_up()
    s.cut_off()
    await s.read(first, holder)
    await sender.add(group, joiner)
    await s.agree(group, *s.cast)
    await joiner.do("POST", f"{group}/accept")
    second = await sender.write(group)
    await s.read(second, holder, joiner)
    s.cut_off([holder])
    await sender.restart("restore")
    await sleep(PASS_OVER_S)
    await s.eventually("whom it names as unheard", lambda: sender.sees(group, "unheard"), [holder.person])
    s.expect("until they are passed over, it waits", "waiting" in await sender.state(group, first))
    await sender.do("DELETE", f"{group}/unheard/{holder.person}")
    await s.eventually("the joiner gets it", lambda: bool(joiner.offers(first)))
    s.cut_off()
    await s.read(await sender.write(group), holder, joiner)
    s.expect("what the joiner got", joiner.offers(first, second), [("shown", 1), ("late", 0)])
    s.expect("what the first reader got", holder.offers(first, second), [("shown", 0), ("shown", 1)])


async def death_in_a_trio(s: Stage, sender: Actor, holder: Actor, dead: Actor, joiner: Actor) -> None:
    """A message finds one holder. The next finds two, and then the dead member is removed."""
    group = await s.found(sender, holder, dead)
    await dead.kill(examine=False)
    first = await sender.write(group)
    await s.read(first, holder)
    await sender.add(group, joiner)
    await s.eventually("the joiner's standing", lambda: joiner.sees(group, "standing"), "member")
    second = await sender.write(group)
    await s.eventually("the message with two holders", lambda: sender.state(group, second), "saved")
    await sender.remove(group, dead)
    await s.agree(group, sender, holder, joiner)
    s.expect("both, after the removal", [await sender.state(group, it) for it in (first, second)], ["sent", "saved"])


async def lost_device(s: Stage, reporter: Actor, lost: Actor, witness: Actor) -> None:
    """It is reported while the reporter is cut off. It goes from every shared group, and is settled only afterwards."""
    shared = [await s.found(reporter, lost, witness), await s.found(lost, witness, reporter)]
    await s.found(reporter, witness)
    s.cut_off([reporter])
    started = (await reporter.do("POST", f"/v1/people/{lost.person}/lost"))["updates"]
    s.expect("the groups that it goes from", sorted(it["group"] for it in started), sorted(shared))

    def settled() -> int:
        ids = {body["id"] for _, body in reporter.told("update") if body["settled"]}
        return sum(it["update"] in ids for it in started)

    await sleep(ALONE_S)
    s.expect("the removals that are settled with nobody in reach", settled(), 0)
    s.cut_off()
    await s.eventually("those that are settled in the end", settled, len(shared))
    for group in shared:
        await s.agree(group, reporter, witness)


STORIES: list[Story] = [
    troubled_members, disk_at_its_reserve, removal_from_a_backup, removal_in_a_backup, lone_start, message_in_a_backup,
    death_in_a_trio, lost_device,
]
