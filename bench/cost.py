#!/usr/bin/env python3
"""Counts what a node spends, at rest and for each message that it is delivered.

Real nodes on loopback share one group. They rest, then write 200 bytes by turns while a client follows each
node's events, and then only the first writes while the others have no client. Every reading is checked.
Figures are of the mean node but the first. The counts hold on a busy machine, where the processor's time does not.

Usage: bench/cost.py PROGRAM [NODES [SECONDS]]
The data folders go in TMPDIR, which should be on the kind of disk that is to be measured.
"""

import json
import random
import re
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from history import Node

MESSAGES_A_SECOND = 8
# By then the hellos that follow any news have slowed down.
CALM_S = 20


def field(path: Path, name: str) -> int:
    found = re.search(rf"^{name}:\s+(\d+)", path.read_text(), re.MULTILINE)
    assert found, (path, name)
    return int(found[1])


def spent(nodes: list[Node]) -> Counter[str]:
    total: Counter[str] = Counter()
    for node in nodes:
        process = Path(f"/proc/{node.process.pid}")
        for thread in process.glob("task/*"):
            total["µs"] += int((thread / "schedstat").read_text().split()[0]) // 1000
            total["wakes"] += field(thread / "status", "voluntary_ctxt_switches")
        total["writes"] += field(process / "io", "syscw")
        total["bytes for the disk"] += field(process / "io", "write_bytes")
    return total


@contextmanager
def measured(name: str, nodes: list[Node], units: int) -> Iterator[None]:
    before = spent(nodes)
    yield
    figures = [f"{(now - before[what]) / len(nodes) / units:8.1f} {what}" for what, now in spent(nodes).items()]
    print(f"{name:28}", *figures, flush=True)


def write(writers: list[Node], group: str, texts: list[str]) -> None:
    """At random moments, as people do."""
    began, draw = time.monotonic(), random.Random(len(texts))
    moments = sorted(draw.uniform(0, len(texts) / MESSAGES_A_SECOND) for _ in texts)
    for number, (moment, text) in enumerate(zip(moments, texts, strict=True)):
        time.sleep(max(0, began + moment - time.monotonic()))
        writers[number % len(writers)].call(f"/groups/{group}/messages", "POST", {"text": text})
    time.sleep(0.5)


def read(node: Node, cursor: int, texts: list[str]) -> None:
    """Follows the events until each of these has come, once."""
    url = f"{node.api['url']}/v1/events/stream?after={cursor}"
    headers = {"Authorization": "Bearer " + node.api["token"]}
    lacking = set(texts)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(urllib.request.Request(url, headers=headers)) as stream:
        while lacking:
            line = next(stream)
            what = json.loads(line[5:])["what"] if line.startswith(b"data:") else {}
            for kind in ["shown", "accepted"]:
                if kind in what:
                    lacking.remove(what[kind]["content"]["text"])


def main(program: str, count: str = "30", duration: str = "30") -> None:
    seconds = int(duration)
    texts = [f"Report {number} ".ljust(200, "x") for number in range(seconds * MESSAGES_A_SECOND)]
    with ExitStack() as cleanup:
        clients = cleanup.enter_context(ThreadPoolExecutor(int(count)))
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        first, *others = nodes = [Node(program, folder / str(number), cleanup) for number in range(int(count))]
        group = first.call("/groups", "POST", {"name": "River"})["id"]
        first.call(f"/groups/{group}/members", "POST", {"cards": [it.call("/me")["card"] for it in others]})
        for node in others:
            while not any(it["epoch"] for it in node.call("/groups")):
                time.sleep(0.05)
            node.call(f"/groups/{group}/messages", "POST", {"text": "Here"})
        time.sleep(CALM_S)

        with measured("a second at rest", others, seconds):
            time.sleep(seconds)

        readings = [clients.submit(read, it, it.call("/me")["cursor"], texts) for it in nodes]
        with measured("a delivery", others, len(texts)):
            write(nodes, group, texts)
            for reading in readings:
                reading.result(60)

        cursors = [it.call("/me")["cursor"] for it in others]
        with measured("a delivery, with no client", others, len(texts)):
            write([first], group, texts)
        for node, cursor in zip(others, cursors, strict=True):
            clients.submit(read, node, cursor, texts).result(60)

        for name, key in [("resident, at the most", "VmHWM"), ("its own, now", "RssAnon"), ("files, now", "RssFile")]:
            kib = sum(field(Path(f"/proc/{it.process.pid}/status"), key) for it in others) / len(others)
            print(f"{name:28} {kib * 1024 / 1e6:8.1f} MB")


if __name__ == "__main__":
    main(*sys.argv[1:])
