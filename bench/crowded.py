#!/usr/bin/env python3
"""Times what a node with many groups or a long history is slowest at, and checks each answer.

Real nodes run on loopback. A few groups are far busier than the rest, and texts are drawn from the seed.
The data is made once and kept in FOLDER, so that two programs can be timed by turns, each on a folder of its own.

Usage: bench/crowded.py PROGRAM FOLDER SEED [list=GROUPS] [visit=GROUPS] [search=MESSAGES] [wipe=MESSAGES]
"""

import itertools
import json
import random
import shutil
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from history import WRITERS, Node

PROGRAM, FOLDER, SEED = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
RARE = "helicopter"
GROUPS_OF_A_HISTORY = 20


def wait(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.05)


def timed(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return round(1000 * (time.perf_counter() - began))


def conversations(node: Node) -> dict[str, Any]:
    return {it["group"]: it for it in node.call("/app/conversations")}


def texts(count: int) -> list[str]:
    """The rare word is in the first and in the middle one."""
    draw = random.Random(SEED)
    words = ["".join(draw.choices("etaoinshrdlucmfwypbg", k=draw.randint(2, 9))) for _ in range(5000)]
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
    drawn = [" ".join(draw.choices(words, cum_weights=weights, k=draw.randint(3, 22))) for _ in range(count)]
    return [f"{text} {RARE}" if at in (0, count // 2) else text for at, text in enumerate(drawn)]


def post(draft: tuple[Any, str, str]) -> None:
    node = Node.__new__(Node)
    node.api, group, text = draft
    node.call(f"/groups/{group}/messages", "POST", {"text": text})


def fill(base: Node, boat: Node, groups: int, messages: int) -> dict[str, int]:
    """The boat writes nine in ten. Gives how many those are in each group."""
    card = boat.call("/me")["card"]
    ids: list[str] = []
    for number in range(groups):
        ids.append(base.call("/groups", "POST", {"name": f"Team {number}"})["id"])
        base.call(f"/groups/{ids[-1]}/members", "POST", {"cards": [card]})
        if number == 0:
            wait(lambda: any(it["epoch"] for it in boat.call("/groups")))
            boat.call(f"/groups/{ids[0]}/accept", "POST")
    wait(lambda: sum(bool(it["epoch"]) for it in boat.call("/groups")) == groups)
    to = ids + random.Random(SEED).choices(ids, [1 / rank for rank in range(1, groups + 1)], k=messages - groups)
    drafts = [(boat if at % 10 < 9 else base, *it) for at, it in enumerate(zip(to, texts(messages), strict=True))]
    with ProcessPoolExecutor(WRITERS) as pool:
        posts = [(node.api, group, text) for node, group, text in drafts]
        list(pool.map(post, posts, chunksize=50))
    unread = Counter(group for node, group, _ in drafts if node is boat)
    for node, count in (base, unread.total()), (boat, messages - unread.total()):
        wait(lambda: sum(it["unread"] for it in conversations(node).values()) == count)  # noqa: B023
    return {group: unread[group] for group in ids}


@contextmanager
def two_nodes(groups: int, messages: int) -> Iterator[tuple[Node, Node, dict[str, int]]]:
    """Both have just been started."""
    folder = FOLDER / f"{SEED}-{groups}-{messages}"
    made = folder / "made.json"
    if not made.exists():
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        with ExitStack() as cleanup:
            base, boat = (Node(PROGRAM, folder / name, cleanup) for name in "ab")
            made.write_text(json.dumps([base.listen, boat.listen, fill(base, boat, groups, messages)]))
    *listens, unread = json.loads(made.read_text())
    with ExitStack() as cleanup:
        boat, base = (Node(PROGRAM, folder / name, cleanup, at) for name, at in zip("ba", listens[::-1], strict=True))
        yield base, boat, unread


def time_list(groups: int) -> str:
    with two_nodes(groups, 20 * groups) as (base, _, unread):
        time.sleep(10)
        times = [timed(lambda: base.text("/app/conversations")) for _ in range(10)]
        assert {group: it["unread"] for group, it in conversations(base).items()} == unread
        assert all(it["last"] for it in conversations(base).values())
    return f"first {times[0]}, then {statistics.median(times[1:])}, worst {max(times[1:])}"


def time_search(messages: int) -> str:
    def search() -> None:
        found, entries = {"more": True, "before": 2**62}, []
        while found["more"]:
            found = (page := base.call(f"/app/search?text={RARE}&before={found['before']}"))
            entries += page["entries"]
        assert len(entries) == 2, entries

    with two_nodes(GROUPS_OF_A_HISTORY, messages) as (base, _, _):
        first, *later = (timed(search) for _ in range(4))
        disk = sum(it.stat().st_size for it in base.data.rglob("*") if it.is_file())
    return f"first {first}, then {later}; {disk // messages} bytes of disk a message"


def time_wipe(messages: int) -> str:
    """The app is opened every few seconds while the history comes back."""
    with two_nodes(GROUPS_OF_A_HISTORY, messages) as (base, _, unread):
        base.stop()
        identity = (base.data / "identity").read_bytes()
        shutil.rmtree(base.data)
        base.data.mkdir(mode=0o700)
        (base.data / "identity").write_bytes(identity)
        (base.data / "identity").chmod(0o600)
        base.start(PROGRAM)
        began, times, listed = time.perf_counter(), [], dict[str, Any]()

        def open_app() -> None:
            listed.update(conversations(base))
            for group in list(listed)[:1]:
                base.text(f"/app/conversations/{group}/entries")

        while not all(group in listed and listed[group]["unread"] >= count for group, count in unread.items()):
            time.sleep(5)
            times.append(timed(open_app))
        back = time.perf_counter() - began
        wrong = sum(it["unread"] for it in listed.values()) - sum(unread.values())
    waits = f"median {statistics.median(times)}, worst {max(times)} of {len(times)}"
    return f"{waits}; back after {back:.0f} s, {wrong} too many unread"


def time_visit(groups: int) -> str:
    """One node leaves its mail, and then news for one group in twenty. The other is off until it fetches that."""

    def visit(node: Node) -> None:
        node.call("/mail/carriers", "POST", {"card": card})
        node.call("/mail/visits", "POST")
        wait(lambda: node.call("/mail")["carriers"][0]["state"] == "visited")

    shutil.rmtree(FOLDER / f"{SEED}-{groups}-{groups}", ignore_errors=True)
    with two_nodes(groups, groups) as (base, boat, unread), ExitStack() as cleanup:
        box = Node(PROGRAM, base.data.parent / "box", cleanup)
        card, team = box.call("/me")["card"], box.call("/groups", "POST", {"name": "Box"})["id"]
        box.call(f"/groups/{team}/members", "POST", {"cards": [it.call("/me")["card"] for it in (base, boat)]})
        time.sleep(10)
        base.stop()
        box.call("/mail/bag", "PUT", {"enabled": True})
        first = timed(lambda: visit(boat))
        for group in random.Random(SEED).sample(sorted(unread), groups // 20):
            boat.call(f"/groups/{group}/messages", "POST", {"text": "News"})
            unread[group] += 1
        wait(lambda: not boat.call("/mail")["held_back"])
        with_news = timed(lambda: visit(boat))
        boat.stop()
        base.start(PROGRAM)
        fetching, again = (timed(lambda: visit(base)) for _ in range(2))
        assert {group: it["unread"] for group, it in conversations(base).items() if group != team} == unread
    return f"the first {first}, with news {with_news}, the reader's first {fetching}, its next {again}"


if __name__ == "__main__":
    for name, size in (word.split("=") for word in sys.argv[4:]):
        story = {"list": time_list, "visit": time_visit, "search": time_search, "wipe": time_wipe}[name]
        print(f"{name} {size}, in ms: {story(int(size))}", flush=True)
