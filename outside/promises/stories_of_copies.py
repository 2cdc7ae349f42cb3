"""A drawn day of files, handovers, removals, deletions, expiry and whole changes of shift.

Files are counted in the nodes' folders. Texts can't be, so at the end a reader and one other node lose their disks.
The reader must get everything back, which takes a third copy.
"""

import random
import time
from asyncio import sleep
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from relay import MARK
from stage import ARRIVAL_S, Actor, Stage, Story
from stories_of_duties import attach, has_file

SIZES = (20_000, 300_000)  # Every reader fetches the first unasked, and only keepers the second.
SHORT_KEEP_S = 60
STEPS = 14


@dataclass
class Saved:
    message: str
    content: bytes
    blob: str
    expires_at: float | None
    readers: set[Actor]
    reliefs: set[Actor] = field(default_factory=set)


def blobs(actor: Actor) -> set[str]:
    return {path.name for path in actor.data.glob("files/*")}


@dataclass
class Day:
    s: Stage
    rng: random.Random
    group: str
    members: list[Actor]
    spare: list[Actor]
    out: list[Actor] = field(default_factory=list)
    saved: list[Saved] = field(default_factory=list)

    async def write(self, keep_s: int | None = None) -> None:
        if len(self.members) < 3:
            return
        sender, content = self.rng.choice(self.members), MARK.encode() + self.rng.randbytes(self.rng.choice(SIZES))
        before, expires_at = set().union(*map(blobs, self.s.cast)), keep_s and time.time() + keep_s
        if keep_s:
            await sender.do("PUT", f"{self.group}/keep", {"keep_s": keep_s})
        message = await attach(sender, self.group, content)
        (blob,) = blobs(sender) - before
        await self.s.eventually("a file's state", partial(sender.state, self.group, message), "saved")
        await self.s.read(message, *(it for it in self.members if it is not sender))
        self.saved.append(Saved(message, content, blob, expires_at, set(self.members)))
        if keep_s:
            await sender.do("PUT", f"{self.group}/keep", {"keep_s": None})
            for member in self.members:
                await self.s.eventually("the time to keep", partial(member.sees, self.group, "keep_s"), None)

    async def relieve(self, count: int) -> None:
        sharer, new, self.spare = self.rng.choice(self.members), self.spare[:count], self.spare[count:]
        if not new:
            return
        await sharer.add(self.group, *new)
        self.members += new
        await self.s.agree(self.group, *self.members)
        for relief in new:
            await relief.do("POST", f"{self.group}/accept")
        if quoted := [it for it in self.saved if sharer in it.readers and not it.expires_at]:
            asked = {"to": [it.person for it in new], "hours": 1}
            plan = (await sharer.do("POST", f"{self.group}/handovers/plan", asked))["handover"]
            request = {**plan, "messages": [it.message for it in quoted]}
            await self.s.read((await sharer.do("POST", f"{self.group}/handovers", request))["id"], *new)
            for it in quoted:
                it.reliefs.update(new)

    async def remove(self) -> None:
        if len(self.members) > 2:
            by, whom = self.rng.sample(self.members, 2)
            await by.remove(self.group, whom)
            await self.see_out(whom)

    async def see_out(self, former: Actor) -> None:
        self.members.remove(former)
        self.out.append(former)
        await self.s.eventually("a former member's standing", partial(former.sees, self.group, "standing"), "out")
        await self.s.agree(self.group, *self.members)

    async def delete(self, *formers: Actor) -> None:
        for former in formers:
            self.s.expect("a deletion's error", await former.error("DELETE", self.group), None)
            self.out.remove(former)
            for it in self.saved:
                it.readers.discard(former)
                it.reliefs.discard(former)

    async def delete_one(self) -> None:
        await self.delete(*self.rng.sample(self.out, min(1, len(self.out))))

    async def change_shift(self) -> None:
        if self.spare:
            old = list(self.members)
            await self.relieve(self.rng.randint(2, 3))
            for leaver in old:
                await leaver.do("POST", f"{self.group}/leave")
                await self.see_out(leaver)
            await self.delete(*old)

    def count_copies(self) -> None:
        disks = [blobs(actor) for actor in self.s.cast]
        for it in self.saved:
            if (it.readers or it.reliefs) and (not it.expires_at or time.time() < it.expires_at):
                copies = min(3, sum(it.blob in disk for disk in disks))
                self.s.expect(f"the disks, up to three, with the file of {it.message[:16]}", copies, 3)

    async def begin_alone(self) -> None:
        """Nothing that the founder sends is saved but by a handover, whose reader is off meanwhile."""
        (founder,), (*others, relief), self.spare = self.members, self.spare[:3], self.spare[3:]
        for size in SIZES:
            before, content = blobs(founder), MARK.encode() + self.rng.randbytes(size)
            message = await attach(founder, self.group, content)
            (blob,) = blobs(founder) - before
            await self.s.eventually("a lone file's state", partial(founder.state, self.group, message), "sent")
            self.saved.append(Saved(message, content, blob, None, {founder}, {relief}))
        await founder.add(self.group, *others, relief)
        self.members += [*others, relief]
        await self.s.agree(self.group, *self.members)
        for member in *others, relief:
            await member.do("POST", f"{self.group}/accept")
        await relief.kill(examine=False)
        plan = await founder.do("POST", f"{self.group}/handovers/plan", {"to": [relief.person], "hours": 1})
        handover = (await founder.do("POST", f"{self.group}/handovers", plan["handover"]))["id"]
        await self.s.eventually("a handover's state", partial(founder.state, self.group, handover), "saved")
        self.count_copies()
        await founder.kill(examine=False)
        await relief.start()
        for it in self.saved:
            has_it = partial(has_file, relief, self.group, it.message, it.content)
            await self.s.eventually(f"a relief has the file of {it.message[:16]} without its sharer", has_it)
        await founder.start()

    async def play(self) -> None:
        acts: list[Callable[[], Awaitable[None]]] = [
            self.write,
            partial(self.write, SHORT_KEEP_S),
            partial(self.relieve, 1),
            self.remove,
            self.delete_one,
        ]
        steps = [*self.rng.choices(acts, k=STEPS), self.change_shift]
        self.rng.shuffle(steps)
        for step in self.write, *steps:
            await step()
            await sleep(ARRIVAL_S)
            self.count_copies()
        for _ in range(SHORT_KEEP_S // ARRIVAL_S):
            await sleep(ARRIVAL_S)
            self.count_copies()

    async def lose_two_disks(self) -> None:
        """One is a reader's. A former one is invited back first, since nobody looks for a wiped node that is out."""
        lasting = [it for it in self.saved if not it.expires_at]
        readers = [actor for actor in self.s.cast if any(actor in it.readers for it in lasting)]
        if not readers:
            return
        reader = self.rng.choice([it for it in readers if it in self.out] or readers)
        if reader in self.out:
            await self.members[0].add(self.group, reader)
            await self.s.agree(self.group, *self.members, reader)
        anchor = next(it for it in self.members if it is not reader)
        other = self.rng.choice([it for it in self.s.cast if it not in (reader, anchor, *self.spare)])
        await other.kill("wipe", examine=False)
        await reader.restart("wipe")
        await other.start()
        for it in lasting:
            if reader in it.readers:
                has_it = partial(has_file, reader, self.group, it.message, it.content)
                await self.s.eventually(f"a wiped reader has {it.message[:16]} and its file again", has_it)


async def copies(
    s: Stage, a: Actor, b: Actor, c: Actor, d: Actor, e: Actor, f: Actor, g: Actor, h: Actor, i: Actor, j: Actor
) -> None:
    """No erasure leaves a saved file that anyone may still read on fewer than three disks."""
    cast, rng = [a, b, c, d, e, f, g, h, i, j], random.Random(s.world.plan.random())
    first = rng.randint(3, 4)
    day = Day(s, rng, await s.found(*cast[:first]), cast[:first], cast[first:])
    await day.play()
    await day.lose_two_disks()


async def copies_of_a_founder(
    s: Stage, a: Actor, b: Actor, c: Actor, d: Actor, e: Actor, f: Actor, g: Actor, h: Actor, i: Actor, j: Actor
) -> None:
    """The same for files that were sent to nobody, once a handover of them is saved."""
    group = (await a.do("POST", "/v1/groups", {"name": MARK}))["id"]
    day = Day(s, random.Random(s.world.plan.random()), group, [a], [b, c, d, e, f, g, h, i, j])
    await day.begin_alone()
    await day.play()


STORIES: list[Story] = [copies]
OF_A_FOUNDER: list[Story] = [copies_of_a_founder]
