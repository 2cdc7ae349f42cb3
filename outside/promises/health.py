"""Users who watch the mesh's health, and the clauses on what they are told."""

import asyncio
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from accounts import Findings
from world import SEATED, Node

if TYPE_CHECKING:
    from judge import Judge

Json = Any

LOOK_EVERY_S = 3
ROUNDING_S = 3  # Ages are in whole seconds, and an answer takes a moment to come.
LATELY_S = 60  # The documents give no figure. This is how long they allow for asking 500.
SILENCES = {"silent", "silent_phone", "never_seen"}


async def equip(node: Node, site: str, sleeps: bool) -> None:
    await node.kill(examine=False)
    node.flags = ["--site", site, *["--sleeps"] * sleeps]
    await node.start()
    node.card = (await node.get("/v1/me"))[1]["card"]
    node.note("equipped", site=site, sleeps=sleeps)


async def look(node: Node, why: str | None = "end") -> None:
    asked, life = time.time(), node.life
    status, page = await node.get("/v1/health")
    if status == 200 and life == node.life:
        members = [{**member, "id": node.world.who(member["id"])} for member in page["members"]]
        node.note("health", asked=asked, why=why, to_ask=page["to_ask"], members=members)


async def watch(node: Node) -> None:
    while True:
        if node.running:
            await look(node, None)
        await asyncio.sleep(LOOK_EVERY_S)


def states(judge: "Judge", node: int, since: float, until: float) -> set[bool]:
    """Has True if it ran at any moment of that time, and False if at any it did not."""
    return {judge.is_running(node, since), *(is_up for t, is_up, _ in judge.switches[node] if since < t <= until)}


def untruths(judge: "Judge", page: Json, member: Json, device: Json) -> Iterator[str]:
    life, n, report = judge.lives[page["n"]][page["l"]], member["id"], member["report"]
    concerns = set(member["concerns"])
    # All run one program on one clock, once each, and have room.
    if untrue := concerns - SILENCES | concerns & {"silent" if device["sleeps"] else "silent_phone"}:
        yield f"is marked {sorted(untrue)}"
    if "never_seen" in concerns and any(kind == "shown" and x["by"] == n and t < page["asked"] - 1
                                        for t, _, _, kind, x, _ in life.events):
        yield "was never seen, though a message of theirs has been shown"
    if report and report["site"] != device["site"]:
        yield f"is at {report['site']}, and not at {device['site']}"
    spans = {}
    if report:
        came = page["asked"] - report["age_s"], page["t"] - report["age_s"]
        spans[f"reported {report['age_s']} s ago"] = came[0] - ROUNDING_S, came[1] + ROUNDING_S
    if not page["to_ask"] and (member["is_in_reach"] or not concerns):
        spans["is in reach, or needs no attention"] = page["asked"] - LATELY_S, page["t"]
    for claim, span in spans.items():
        if states(judge, n, *span) == {False} and states(judge, life.n, *span) == {True}:
            yield f"{claim}, though it did not run"


def pages(judge: "Judge") -> Findings:
    devices = {entry["n"]: entry for entry in judge.kinds["equipped"]}
    for page in judge.kinds["health"]:
        for member in page["members"]:
            judge.checked["lines on health"] += 1
            for words in untruths(judge, page, member, devices[member["id"]]):
                yield "wrong_health", None, (f"node {page['n']} says at {judge.at(page['t'])} "
                                             f"that node {member['id']} {words}")


def last_pages(judge: "Judge") -> Findings:
    """In the end all run and are in reach."""
    for n, page in {page["n"]: page for page in judge.kinds["health"] if page["why"] == "end"}.items():
        views = [views[n] for views in judge.final.values() if n in views and views[n]["standing"] in SEATED]
        seated = {n, *(person for view in views for person, _ in view["members"])}
        if others := seated ^ {n, *(member["id"] for member in page["members"])}:
            yield "health_outdated", None, f"node {n}'s page and its groups differ in {sorted(others)}"
        if silent := [it["id"] for it in page["members"] if it["concerns"] or not (it["is_in_reach"] and it["report"])]:
            yield "health_outdated", None, f"node {n} ends with no answer from nodes {sorted(silent)}"


CHECKS: list[Callable[["Judge"], Findings]] = [pages, last_pages]
