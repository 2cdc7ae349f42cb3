"""An organisation whose groups have admins, and whose members give orders and call for help.

`command_clauses.py` judges it.
"""

import asyncio
import time
from collections.abc import Iterable
from typing import Any

from relay import MARK
from stage import Stage
from stories_of_authority import charter_of
from world import SEATED, Node, Unusable, World, digest

Json = Any

LAST_ORDERS = 6  # Those that a member answers, or asks about, under load.


class Command:
    """The users of one world. Its first node is the officer."""

    def __init__(self, world: World) -> None:
        self.world, self.rng = world, world.rng
        self._answered: set[tuple[int, str]] = set()
        self._asking: set[int] = set()
        world.last_looks.append(self.look_at_all)

    async def organise(self, members: Iterable[Node]) -> None:
        officer = self.world.nodes[0]
        await self._enrol(officer, await charter_of(Stage(self.world, "command", iter(())), str(officer.card)))
        for node in members:
            await self.certify(node)

    async def certify(self, node: Node, **extras: Json) -> None:
        applicant = {"card": node.card, "name": f"{MARK} signed {node.n}", "role": "medic", **extras}
        _, reply = await self.world.nodes[0].ask("POST", "/v1/organisation/certificates", applicant)
        await self._enrol(node, reply["enrolment"])

    async def _enrol(self, node: Node, enrolment: str) -> None:
        if (await node.ask("PUT", "/v1/organisation", {"enrolment": enrolment}))[0] != 200:
            raise Unusable(f"node {node.n} refused its enrolment")
        node.card = (await node.get("/v1/me"))[1]["card"]
        node.note("enrolled")

    async def appoint(self, group: str, founder: Node, admins: list[int]) -> None:
        """The load never removes these. It returns once every member knows of them."""
        world, people = self.world, [self.world.nodes[n].person for n in admins]
        await world.call(founder, group, "appoint", "PUT", self._path(group, "admins"), {"admins": people},
                         people=admins)
        world.admins[group] = admins
        for node in world.members(group):
            while not (await node.get(f"/v1/groups/{world.groups[group]}"))[1]["authority"]["admins"]:
                await asyncio.sleep(0.1)

    async def replace(self, lost: Node, heir: Node) -> None:
        """The officer revokes a device, and in each of its groups a member confirms the new one."""
        world, officer = self.world, self.world.nodes[0]
        groups = [group for group, standing in lost.standing.items() if standing in SEATED]
        await world.call(officer, None, "revoke", "POST", "/v1/organisation/revocations",
                         {"person": lost.person, "age_s": 1}, people=[lost.n], puppets=[])
        await asyncio.sleep(10.1)
        await asyncio.gather(*(node.look(why="after revocation") for node in world.nodes))
        await self.certify(heir, replaces=lost.person)
        for group in groups:
            confirmer = next(node for node in world.members(group) if node not in (officer, lost))
            while not any(heir.n in view["replacements"] for view in await confirmer.look(group)):
                await asyncio.sleep(1)
            await world.call(confirmer, group, "confirm", "PUT", self._path(group, f"replacements/{heir.person}"),
                             people=[heir.n], old=lost.n)

    def begin(self, per_second: float) -> "asyncio.Task[None]":
        """Until the task is cancelled or the load ends."""
        weights = {self.order: 3, self.answer: 30, self.call_off: 3, self.call_the_roll: 15, self.manage: 4,
                   self.call_for_help: 1.5, self.respond: 4, self.close: 0.7, self.look_at_calls: 20}

        async def loop() -> None:
            while True:
                await asyncio.sleep(self.rng.expovariate(per_second))
                node, [deed] = self.rng.choice(self.world.nodes), self.rng.choices(list(weights), [*weights.values()])
                groups = [group for group, standing in node.standing.items() if standing in SEATED]
                if node.running and groups:
                    self.world.spawn(deed(node, self.rng.choice(groups)))

        task: asyncio.Task[None] = self.world.spawn(loop())
        self.world.loads.append(task)
        return task

    def _path(self, group: str, rest: str) -> str:
        return f"/v1/groups/{self.world.groups[group]}/{rest}"

    async def _note(self, kind: str, node: Node, *request: Json, **facts: Json) -> None:
        """No `call`, since those restart the ten seconds."""
        asked, life = time.time(), node.life
        status, reply = await node.ask(*request)
        facts.setdefault("id", reply["id"][:16] if status == 200 and "id" in reply else None)
        self.world.note(kind, n=node.n, l=life, asked=asked, status=status, **facts)

    async def manage(self, _: Node, group: str) -> None:
        """An admin adds or removes someone. The rest of the load has everyone try."""
        if admins := self.world.members(group, self.world.admins.get(group, ())):
            await self.world.any_update(group, self.rng.choice(admins), mix=(3, 2, 0))

    async def order(self, node: Node, group: str) -> None:
        await self.world.send(node, group, draft={"acknowledge": "everyone"}, is_order=True)

    def _orders(self, node: Node, group: str) -> list[str]:
        """Those of others that it has been shown, and its own."""
        shown = [it["id"] for it in node.messages[group] if it["content"].get("acknowledge") and "extensions" not in it]
        own = [self.world.full_ids[name] for name, (arguments, body) in node.sent.items()
               if arguments[1] == group and body.get("acknowledge")]
        return own + shown

    async def _say(self, node: Node, group: str, order: str, route: str, **facts: Json) -> None:
        life, key = node.life, f"m{next(self.world.serials)}"
        body = {"text": f"{key} {MARK}", "retry_key": key}
        async with node.turns[group]:
            if life == node.life:
                await self.world.insist(node, group, "send", "POST", self._path(group, f"messages/{order}/{route}"),
                                        body, key=key, tx=digest(body["text"]), order=order[:16], route=route,
                                        extras={"reply_to": order[:16]}, **facts)

    async def answer(self, node: Node, group: str) -> None:
        """Nobody answers an order twice."""
        own = {self.world.full_ids[name] for name in node.sent}
        orders = [it for it in self._orders(node, group) if it not in own and (node.n, it) not in self._answered]
        if not orders:
            return
        self._answered.add((node.n, order := self.rng.choice(orders[-LAST_ORDERS:])))
        if self.rng.random() < 0.25:
            await self._say(node, group, order, "unable", may=["superseded"])
        else:
            path = self._path(group, f"messages/{order}/acknowledge")
            await self._note("acknowledging", node, "POST", path, g=group, id=order[:16])

    async def call_off(self, node: Node, group: str) -> None:
        """Anyone tries."""
        if orders := self._orders(node, group):
            await self._say(node, group, self.rng.choice(orders), "call-off", may=["superseded", "original_unsent"])

    def _overseen(self, node: Node, group: str) -> list[str]:
        is_admin = node.n in self.world.admins.get(group, ())
        return [it for it in self._orders(node, group) if is_admin or it[:16] in node.sent]

    async def _keep_asking(self, node: Node) -> None:
        """A group's roll calls go on only while one is repeated every second."""
        while True:
            for group in list(node.standing):
                for order in self._overseen(node, group)[-1:]:
                    await node.ask("POST", self._path(group, f"messages/{order}/roll-call"))
            await asyncio.sleep(1)

    async def call_the_roll(self, node: Node, group: str, why: str | None = None) -> None:
        orders = self._overseen(node, group)
        for order in orders if why else self.rng.sample(orders, min(len(orders), 1)):
            life, asked = node.life, time.time()
            status, roll = await node.ask("POST", self._path(group, f"messages/{order}/roll-call"))
            if status == 200:
                lists = {key: list(map(self.world.who, people)) for key, people in roll.items()}
                self.world.note("roll", n=node.n, l=life, g=group, id=order[:16], asked=asked, why=why, **lists)

    async def call_for_help(self, node: Node, _: str) -> None:
        await self._note("sos", node, "POST", "/v1/sos", {}, op="raise")

    async def _answer_a_call(self, node: Node, op: str, method: str, route: str) -> None:
        status, calls = await node.get("/v1/sos")
        if status == 200 and (calls := [it["id"] for it in calls if op == "close" or it["caller"] != node.person]):
            name = self.rng.choice(calls)
            await self._note("sos", node, method, f"/v1/sos/{name}{route}", op=op, id=name[:16])

    async def respond(self, node: Node, _: str) -> None:
        await self._answer_a_call(node, "respond", "POST", "/respond")

    async def close(self, node: Node, _: str) -> None:
        await self._answer_a_call(node, "close", "DELETE", "")

    async def look_at_calls(self, node: Node, _: str, why: str | None = None) -> None:
        who, life, asked = self.world.who, node.life, time.time()
        (status, calls), (_, alarms) = await node.get("/v1/sos"), await node.get("/v1/alarms")
        if status == 200 and alarms and life == node.life:
            ringing = [it["id"] for it in alarms["ringing"]]
            node.note("calls", asked=asked, why=why, calls=[
                {"id": it["id"][:16], "caller": who(it["caller"]), "groups": [group[:8] for group in it["groups"]],
                 "responders": list(map(who, it["responders"])), "rings": it["id"] in ringing,
                 "reached": list(map(who, (it["progress"] or {}).get("reached", ()))),
                 "is_unconfirmed": it["is_unconfirmed"]} for it in calls])

    async def look_at_all(self, node: Node) -> None:
        if node.n not in self._asking:
            self._asking.add(node.n)
            self.world.spawn(self._keep_asking(node))
        await self.look_at_calls(node, "", "end")
        who, asked = self.world.who, time.time()
        orders = (await node.ask("POST", "/v1/orders"))[1] or []
        for seen in (await node.get("/v1/groups"))[1] or ():
            group = seen["id"][:8]
            await self.call_the_roll(node, group, "end")
            node.note("office", g=group, asked=asked, why="end", admins=list(map(who, seen["authority"]["admins"])),
                      unverified=[who(it["id"]) for it in seen["members"] if not it["verified"]],
                      unconfirmed=[it["id"][:16] for it in orders if it["is_unconfirmed"]],
                      orders={it["id"][:16]: it["awaits_answer"] for it in orders if it["group"] == seen["id"]})
