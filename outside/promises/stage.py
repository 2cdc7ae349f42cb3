"""Stories: short scripts with nodes of their own, in which what must happen is not in doubt.

The record gets none of their events. It gets each fact that a story's clients saw, beside the one that was promised.
"""

import asyncio
import contextlib
import inspect
import shutil
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from relay import MARK
from world import Node, Unusable, World, open_request

Json = Any
Story = Callable[..., Awaitable[None]]

PATIENCE_S = 90  # What "eventually" means.
ARRIVAL_S = 3  # Long enough for what must not arrive to have done so.
POLL_S = 0.1
OFFERS = ("shown", "ahead", "late")


class Over(Exception):
    """A fact was not as promised, and the rest of its story rests on it."""


class Actor(Node):
    """A node in a story, and its user."""

    world: World
    person: Any
    card: Any

    def __init__(self, world: World, slot: int) -> None:
        super().__init__(world, slot)
        self.events: list[Json] = []

    def note(self, kind: str, **fields: Json) -> None:
        if kind == "life":
            self.events = []
        elif kind in ("crash", "hang", "no_start", "files"):
            super().note(kind, **fields)

    def _take(self, event: Json, durable: float | None) -> None:
        self.cursor = event["cursor"]
        self.events.append(event)

    async def _examine(self, copy: Path, life: int, cursor: int, at: float) -> None:
        shutil.rmtree(copy)

    async def restart(self, then: str | None = None) -> None:
        await self.kill(then, examine=False)
        await self.start()

    async def do(self, method: str, path: str, body: Json = None) -> Json:
        """The answer's body. A path with no leading slash is under `/v1/groups`."""
        status, reply = await self.ask(method, path if path.startswith("/") else f"/v1/groups/{path}", body)
        if status is None:
            raise Unusable(f"node {self.n} gave no answer to {method} {path[:60]}")
        return reply

    async def download(self, path: str) -> bytes:
        reader, writer = await open_request(self.api, "GET", path)
        answer: bytes = await reader.read()
        writer.close()
        return answer.partition(b"\r\n\r\n")[2]

    async def error(self, method: str, path: str, body: Json = None) -> str | None:
        return (await self.do(method, path, body)).get("error")

    async def sees(self, group: str, *keys: str) -> Json:
        """One field of its view of a group, or None."""
        value = await self.do("GET", group)
        for key in keys:
            value = value and value.get(key)
        return value

    async def write(self, group: str, **extras: Json) -> str:
        return (await self.do("POST", f"{group}/messages", {"text": MARK, **extras}))["id"]

    async def state(self, group: str, message: str) -> Json:
        return (await self.do("GET", f"{group}/messages/{message}"))["state"]

    async def add(self, group: str, *guests: "Actor") -> Json:
        return await self.do("POST", f"{group}/members", {"cards": [guest.card for guest in guests]})

    async def remove(self, group: str, member: "Actor") -> Json:
        return await self.do("DELETE", f"{group}/members/{member.person}")

    def told(self, *kinds: str) -> list[tuple[str, Json]]:
        whats = (event["what"] for event in self.events if isinstance(event["what"], dict))
        return [(kind, body) for what in whats for kind, body in what.items() if kind in kinds]

    def offers(self, *messages: str) -> list[tuple[str, int]]:
        """How it was given these, in its log's order: the kind of event, and the message's place among them."""
        return [(kind, messages.index(body["id"])) for kind, body in self.told(*OFFERS) if body["id"] in messages]

    def has_read(self, *messages: str) -> bool:
        return {body["id"] for _, body in self.told("shown")}.issuperset(messages)


class Stage:
    """One story's nodes and links."""

    def __init__(self, world: World, clause: str, slots: Iterator[int]) -> None:
        self.world, self.clause, self._slots = world, clause, slots
        self.cast: list[Actor] = []

    async def enter(self) -> Actor:
        actor = Actor(self.world, next(self._slots))
        self.cast.append(actor)
        await actor.start()
        me = await actor.do("PUT", "/v1/me", {"name": f"{MARK} {actor.n}"})
        actor.person, actor.card = me["id"], me["card"]
        return actor

    async def move(self, actor: Actor) -> None:
        """Restarts it on a new address. Nothing that is sent to the old one arrives."""
        await actor.kill(examine=False)
        actor.n = next(self._slots)
        await actor.start()

    def cut_off(self, *sides: Sequence[Actor], but_for: Actor | None = None) -> None:
        """Each side hears only itself. This replaces the last such call, so with no sides it heals."""
        prefix, everyone = f"story/{self.clause}/", {actor.n for actor in self.cast if actor is not but_for}
        rules = {name: rule for name, rule in self.world.rules.items() if not name.startswith(prefix)}
        for index, side in enumerate({actor.n for actor in side} for side in sides):
            rules[f"{prefix}{index}"] = {"a": sorted(side), "b": sorted(everyone - side), "cut": True}
        self.world.change_rules(rules)

    def expect(self, fact: str, seen: Json, promised: Json = True, clause: str | None = None) -> None:
        self.world.note("fact", clause=clause or self.clause, fact=fact, seen=seen, promised=promised)

    async def eventually(self, fact: str, look: Callable[[], Json], promised: Json = True) -> float:
        """Waits until it is so, and returns the seconds that took. If it never is, the story ends."""
        began = time.time()
        while True:
            seen = look()
            seen = await seen if inspect.isawaitable(seen) else seen
            if seen == promised or time.time() > began + PATIENCE_S:
                break
            await asyncio.sleep(min(POLL_S, 0.005 + time.time() - began))
        self.expect(fact, seen, promised)
        if seen != promised:
            raise Over
        return time.time() - began

    async def are_the_group(self, group: str, *members: Actor) -> bool:
        """Whether these are in one epoch, which lists nobody else."""
        first = await members[0].sees(group, "epoch")
        if not first or set(first["roster"]) != {member.person for member in members}:
            return False
        for member in members[1:]:
            if await member.sees(group, "epoch", "id") != first["id"]:
                return False
        return True

    async def agree(self, group: str, *members: Actor) -> float:
        fact = f"the group is those at places {[self.cast.index(member) for member in members]} of the cast"
        return await self.eventually(fact, lambda: self.are_the_group(group, *members))

    async def read(self, message: str, *readers: Actor) -> None:
        fact = f"those at places {[self.cast.index(reader) for reader in readers]} of the cast read {message[:16]}"
        await self.eventually(fact, lambda: all(reader.has_read(message) for reader in readers))

    async def found(self, founder: Actor, *others: Actor, accepted: bool = True) -> str:
        group = (await founder.do("POST", "/v1/groups", {"name": MARK}))["id"]
        await founder.add(group, *others)
        await self.agree(group, founder, *others)
        for other in others if accepted else ():
            await other.do("POST", f"{group}/accept")
        return group


def roles(story: Story) -> int:
    """A story is given a stage, and an actor for each further parameter."""
    return len(inspect.signature(story).parameters) - 1


async def play(world: World, stories: Iterable[Story], loss: float) -> None:
    """Plays them side by side, on the relay's addresses that the world's own nodes leave free."""
    free = range(len(world.nodes), world.relay.count)
    world.rule("story/link", free, free, loss=loss, delay=0.015, jitter=0.025, duplicate=0.01, corrupt=0.002)
    slots = iter(free)

    async def one(story: Story) -> None:
        stage = Stage(world, story.__name__, slots)
        with contextlib.suppress(Over):
            await story(stage, *[await stage.enter() for _ in range(roles(story))])
        for actor in stage.cast:
            await actor.kill(examine=False)
            actor.search_files()

    await asyncio.gather(*map(one, stories))
