"""Nodes whose wall clocks are wrong, and the clause on their warnings. The program itself is unchanged."""

import asyncio
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from accounts import Findings
from world import Node, World

if TYPE_CHECKING:
    from judge import Judge

SHIM = Path(__file__).resolve().parents[2] / "crates/tidewater/tests/nodes/shim.c"
HOUR_S, DAY_S = 3600, 86_400
ERRORS_S = (0, 600, -600, 3 * HOUR_S, -3 * HOUR_S, 40 * DAY_S, -40 * DAY_S, 800 * DAY_S, -7000 * DAY_S)
WARNED_FROM_S = 300
TOLERANCE_S = 60  # A reading may have been held up on its way.


def set_clock(node: Node, ahead_s: int) -> None:
    dials = Path(node.environment["SHIM"])
    node.note("clock", ahead_s=ahead_s)
    (dials / "next").write_text(str(ahead_s))
    (dials / "next").replace(dials / "clock")


async def spoil(world: World, nodes: Sequence[Node], every_s: float) -> None:
    """Restarts these with wrong clocks. Until the load ends, one of them is set anew about so often."""
    library = world.folder / "shim.so"
    command = ["cc", "-O2", "-shared", "-fPIC", str(SHIM), "-o", str(library), "-ldl"]
    await asyncio.to_thread(subprocess.check_call, command)
    for node in nodes:
        await node.kill(examine=False)
        (dials := world.folder / f"dials{node.n}").mkdir()
        node.environment = {"LD_PRELOAD": str(library), "SHIM": str(dials)}
        set_clock(node, world.plan.choice(ERRORS_S[1:]))
        await node.start()

    async def loop() -> None:
        while True:
            await asyncio.sleep(world.rng.expovariate(1 / every_s))
            set_clock(world.rng.choice(nodes), world.rng.choice(ERRORS_S))

    world.loads.append(world.spawn(loop()))


def errors(judge: "Judge", node: int) -> set[int]:
    """By how much its clock has been ahead, at any time."""
    return {0, *(entry["ahead_s"] for entry in judge.kinds["clock"] if entry["n"] == node)}


def warnings(judge: "Judge") -> Findings:
    """Each must give a difference of over five minutes that the two clocks have had."""
    ids = {entry["person"]: entry["n"] for entry in judge.kinds["started"]}
    for entry in judge.kinds["warnings"] if judge.kinds["clock"] else ():
        n, said = entry["n"], entry["warnings"] or {}
        claims = [(ids.get(it["who"]["id"], -1), n, it["ahead_s"]) for it in said.get("wrong_clocks", ())]
        claims += [(n, -1, said["clock_ahead_s"])] if said.get("clock_ahead_s") else []
        for fast, slow, ahead_s in claims:
            judge.checked["warnings of a clock"] += 1
            true = {a - b for a in errors(judge, fast) for b in errors(judge, slow) if abs(a - b) > WARNED_FROM_S}
            if not any(abs(it - ahead_s) <= TOLERANCE_S for it in true):
                yield "false_warning", None, f"node {n} says that the clock of node {fast} is {ahead_s} s ahead"


CHECKS = [warnings]
