"""What responders do beside talk: briefs, corrections, handovers, forwards, the map and mail.

Whatever makes a message is recorded as a send, so every clause on messages holds for it too.
`duty_clauses.py` judges the rest.
"""

import asyncio
import time
from collections import defaultdict
from typing import Any

from relay import MARK
from world import SEATED, Node, World, digest, extras, name_of, open_request, request

Json = Any

SYMBOLS = ("place", "hazard", "casualty", "supply")
OCTETS = {"Content-Type": "application/octet-stream"}


async def write_stick(node: Node) -> bytes | None:
    """A file of mail, or as much of it as came."""
    if not node.running:
        return None
    try:
        reader, writer = await open_request(node.api, "POST", "/v1/mail/write")
        answer: bytes = await reader.read()
        writer.close()
    except OSError:
        return None
    head, _, stick = answer.partition(b"\r\n\r\n")
    return stick if head.split()[1:2] == [b"200"] else None


async def load_stick(node: Node, stick: bytes) -> Json:
    return (await request(node.api, "POST", "/v1/mail/load", stick, OCTETS))[1] if node.running else None


class Duties:
    """The users of one world."""

    def __init__(self, world: World) -> None:
        self.world, self.rng = world, world.rng
        self._made: set[str] = set()
        self._at_the_map: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._sticks: list[tuple[int, float, bytes]] = []
        world.last_looks.append(self.look_at_all)

    def begin(self, per_second: float) -> "asyncio.Task[None]":
        """Until the task is cancelled or the load ends."""
        weights = {self.pin: 1, self.mark: 2, self.unmark: 1, self.revise: 5, self.forward: 2, self.hand_over: 2,
                   self.share: 3, self.move: 12, self.look: 20}

        async def loop() -> None:
            while True:
                await asyncio.sleep(self.rng.expovariate(per_second))
                node, [duty] = self.rng.choice(self.world.nodes), self.rng.choices(list(weights), [*weights.values()])
                groups = list(node.standing) if duty == self.look else self._groups_of(node)
                if node.running and groups:
                    self.world.spawn(duty(node, self.rng.choice(groups)))

        task: asyncio.Task[None] = self.world.spawn(loop())
        self.world.loads.append(task)
        return task

    def _groups_of(self, node: Node) -> list[str]:
        return [group for group, standing in node.standing.items() if standing in SEATED]

    def _path(self, group: str, rest: str) -> str:
        return f"/v1/groups/{self.world.groups[group]}/{rest}"

    async def _ask(self, node: Node, group: str, rest: str, method: str = "GET", body: Json = None) -> Json:
        life = node.life
        status, answer = await node.ask(method, self._path(group, rest), body)
        return answer if status == 200 and life == node.life else None

    async def _send(self, node: Node, group: str, path: str, body: Json, like: Json, **facts: Json) -> None:
        """A call that makes a message like this one. No two are alike, since the record tells them apart by that."""
        name, key = name_of(group, {**like, "sender": node.person}), f"m{next(self.world.serials)}"
        if name in self._made:
            return
        self._made.add(name)
        life, facts = node.life, {"key": key, "tx": name, "extras": extras(like["content"], like), **facts}
        async with node.turns[group]:
            if life == node.life:
                await self.world.insist(node, group, "send", "POST", path, {**body, "retry_key": key}, **facts)

    async def pin(self, node: Node, group: str) -> None:
        if brief := await self._ask(node, group, "brief"):
            await self.world.send(node, group, draft={"extensions": [{"pin": {"replaces": brief["replaces"]}}]})

    async def mark(self, node: Node, group: str) -> None:
        draft = {"position": self._place(node), "extensions": [{"marker": {"symbol": self.rng.choice(SYMBOLS)}}]}
        await self.world.send(node, group, draft=draft)

    async def unmark(self, node: Node, group: str) -> None:
        if (chart := await self._ask(node, group, "map")) and chart["markers"]:
            marker = self.rng.choice(chart["markers"])
            await self.world.send(node, group, draft={"extensions": [{"unmark": {"of": marker["original"]}}]})

    async def revise(self, node: Node, group: str) -> None:
        own = [self.world.full_ids[name] for name, (arguments, _) in node.sent.items() if arguments[1] == group]
        if own and (drafts := await self._ask(node, group, f"messages/{self.rng.choice(own)}/correction")):
            draft = drafts[self.rng.choice(["correction", "withdrawal"])]
            draft = {key: draft[key] for key in ("position", "extensions") if draft.get(key)}
            await self.world.send(node, group, draft=draft, may=["original_unsent", "unsent", "taken_off"])

    async def forward(self, node: Node, group: str) -> None:
        others = [other for other in self._groups_of(node) if other != group]
        plain = [message for message in node.messages[group]
                 if not message.get("extensions") and not message["content"].get("acknowledge")]
        if others and plain:
            message, target = self.rng.choice(plain), self.rng.choice(others)
            content = {key: message["content"].get(key) for key in ("text", "position")}
            await self._send(node, target, self._path(group, f"messages/{message['id']}/forward"),
                             {"to": self.world.groups[target]}, {"content": content, "extensions": [{"forwarded": {}}]},
                             may=["not_forwarded"], quoted=[message["id"][:16]], is_forward=True)

    async def hand_over(self, node: Node, group: str) -> None:
        """To someone who came late, if there is one, and of some messages only."""
        others = sorted(node.roster[group] - {node.n})
        others.sort(key=lambda n: len(self.world.nodes[n].messages[group]) * self.rng.uniform(1, 1.3))
        to = others[:self.rng.randint(1, 2)]
        hours = {"to": [self.world.nodes[n].person for n in to], "hours": 1}
        if to and (plan := await self._ask(node, group, "handovers/plan", "POST", hours)):
            sharing = plan["handover"]
            sharing["messages"] = [name for name in sharing["messages"] if self.rng.random() < 0.7][-150:]
            await asyncio.sleep(self.rng.choice([0, 3]))  # In which some may be withdrawn.
            await self._send(node, group, self._path(group, "handovers"), sharing,
                             {"content": {"text": ""}, "extensions": [{"handover": sharing}]},
                             may=["bad_handover", "nothing_to_share", "not_caught_up"], to=to,
                             quoted=[name[:16] for name in sharing["messages"]])

    def _place(self, node: Node) -> Json:
        return {"lat_e7": next(self.world.serials), "lon_e7": node.n}

    async def share(self, node: Node, group: str) -> None:
        op, method, body = ("share", "PUT", {"hours": 1}) if self.rng.random() < 0.7 else ("hide", "DELETE", None)
        async with self._at_the_map[node.n]:
            await self._chart(node, group, op, method, self._path(group, "location"), body)
        await self.move(node, group)

    async def move(self, node: Node, group: str) -> None:
        async with self._at_the_map[node.n]:
            place = self._place(node)
            await self._chart(node, None, "here", "PUT", "/v1/location", {"position": place}, place=place["lat_e7"])

    async def _chart(self, node: Node, group: str | None, op: str, *call: Json, **facts: Json) -> None:
        """No `call`, since those restart the ten seconds."""
        asked, life = time.time(), node.life
        status, _ = await node.ask(*call)
        self.world.note("charting", n=node.n, l=life, g=group, op=op, asked=asked, status=status, **facts)

    async def look(self, node: Node, group: str, why: str | None = None) -> None:
        """Records its map and brief, and the quotes of one handover, whoever that is for. At the end, of its own."""
        who, life = self.world.who, node.life
        facts = {"n": node.n, "l": life, "g": group, "why": why, "asked": time.time()}
        if chart := await self._ask(node, group, "map"):
            places = [[who(it["person"]), it["location"]["position"]["lat_e7"]] for it in chart["members"]]
            self.world.note("map", **facts, places=places, markers=[marker["id"][:16] for marker in chart["markers"]])
        if brief := await self._ask(node, group, "brief"):
            self.world.note("brief", **facts, pins=[[pin["id"][:16], digest(pin["text"])] for pin in brief["pins"]])
        handovers = {message["id"]: it["handover"]["to"] for message in node.messages[group]
                     for it in message.get("extensions", ()) if "handover" in it}
        own = [name for name, to in handovers.items() if node.person in to]
        for name in own if why else self.rng.sample(list(handovers), min(len(handovers), 1)):
            file = await self._ask(node, group, f"messages/{name}/file", "POST")
            page = await self._ask(node, group, f"messages/{name}/quotes")
            quotes = page and [[(message := it["message"])["id"][:16], who(message["sender"]), name_of(group, message),
                                it["is_outdated"]] for it in page["quotes"]]
            if file:
                self.world.note("quotes", **facts, id=name[:16], quotes=quotes, refused=page and page["refused"])

    async def look_at_all(self, node: Node) -> None:
        for group in list(node.standing):
            await self.look(node, group, "end")

    async def carry(self, writer: Node, reader: Node, fate: str = "sound") -> None:
        """One stick. It may be `lost`, `damaged` or `cut` on its way, or be swapped for an `old` one."""
        source, written = writer.n, time.time()
        if not (stick := await write_stick(writer)):
            return
        secrets = [MARK.encode(), *map(bytes.fromhex, [*self.world.groups.values(), *self.world.people])]
        writer.note("files", count=1, clear=["a stick"] * any(secret in stick for secret in secrets))
        self._sticks.append((source, written, stick))
        at = self.rng.randrange(len(stick))
        if fate == "old":
            source, written, stick = self.rng.choice(self._sticks)
        elif fate == "damaged":
            stick = stick[:at] + bytes([stick[at] ^ 4]) + stick[at + 1:]
        elif fate == "cut":
            stick = stick[:at]
        if fate != "lost":
            asked, counts = time.time(), await load_stick(reader, stick)
            reader.note("stick", writer=source, written=written, asked=asked, fate=fate, size=len(stick), counts=counts)
