#!/usr/bin/env python3
"""Counts what a node spends, at rest and for each message that it is delivered.

Real nodes on loopback share one group. They rest, then write 200 bytes by turns while a client follows each
node's events, and then only the first writes while the others have no client. Every reading is checked.
Last, those have the real app open in Chromium, hidden and then in view, at a slower pace and for longer.
Figures are of the mean node but the first.
The counts hold on a busy machine, where the processor's time does not.

Usage: bench/cost.py PROGRAM [NODES [SECONDS [app]]]
With `app`, it measures only the app's rows.
The data folders go in TMPDIR, which should be on the kind of disk that is to be measured.
The app's rows need what web/test.sh installs.
"""

import json
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from history import Node

MESSAGES_A_SECOND = 8
# A team's pace. With less in each sync, a delivery costs more.
APP_MESSAGES_A_SECOND = 2
# A hidden page asks once a minute, so its rows last this many times as long.
APP_TIMES = 4
# By then the hellos that follow any news have slowed down.
CALM_S = 20
# A thread that works on the app's index ends after ten idle seconds.
READ_EVERY_S = 3


def field(path: Path, name: str) -> int:
    found = re.search(rf"^{name}:\s+(\d+)", path.read_text(), re.MULTILINE)
    assert found, (path, name)
    return int(found[1])


class Meter:
    """What some nodes have spent. A thread's counts end with it, so each thread's last are kept."""

    def __init__(self, nodes: list[Node]) -> None:
        self.processes = [Path(f"/proc/{it.process.pid}") for it in nodes]
        self.threads: dict[Path, dict[str, int]] = {}

    def read(self) -> Counter[str]:
        total: Counter[str] = Counter()
        for thread in (it for process in self.processes for it in process.glob("task/*")):
            with suppress(FileNotFoundError, ProcessLookupError):
                time_us = int((thread / "schedstat").read_text().split()[0]) // 1000
                self.threads[thread] = {"µs": time_us, "wakes": field(thread / "status", "voluntary_ctxt_switches")}
        for counts in self.threads.values():
            total.update(counts)
        for process in self.processes:
            total["writes"] += field(process / "io", "syscw")
            total["bytes for the disk"] += field(process / "io", "write_bytes")
        return total


@contextmanager
def measured(name: str, nodes: list[Node], units: int) -> Iterator[None]:
    meter, is_over = Meter(nodes), threading.Event()

    def watch() -> None:
        while not is_over.wait(READ_EVERY_S):
            meter.read()

    before, watcher = meter.read(), threading.Thread(target=watch, daemon=True)
    watcher.start()
    yield
    is_over.set()
    watcher.join()
    figures = [f"{(now - before[what]) / len(nodes) / units:8.1f} {what}" for what, now in meter.read().items()]
    print(f"{name:34}", *figures, flush=True)


def write(writers: list[Node], group: str, texts: list[str], rate: int = MESSAGES_A_SECOND) -> None:
    """At random moments, as people do."""
    began, draw = time.monotonic(), random.Random(len(texts))
    moments = sorted(draw.uniform(0, len(texts) / rate) for _ in texts)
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


def open_app(nodes: list[Node], cleanup: ExitStack) -> Callable[[str], None]:
    """Opens the app of each, and gives the way to command those pages."""
    for number, node in enumerate(nodes):
        node.call("/me", "PUT", {"name": f"Boat {number}"})
    script = Path(__file__).resolve().parent.parent / "web/tests/open-app.js"
    links = [f"{it.api['url']}/#token={it.api['token']}" for it in nodes]
    pipe = subprocess.PIPE
    pages = cleanup.enter_context(subprocess.Popen(["node", str(script), *links], stdin=pipe, stdout=pipe, text=True))
    assert pages.stdout and pages.stdout.readline()

    def command(line: str) -> None:
        print(line, file=pages.stdin, flush=True)
        assert pages.stdout and pages.stdout.readline(), f"the pages could not {line}"

    return command


def with_the_app(writer: Node, readers: list[Node], group: str, seconds: int) -> None:
    def texts(word: str, seconds: int) -> list[str]:
        return [f"{word} {number} ".ljust(200, "x") for number in range(seconds * APP_MESSAGES_A_SECOND)]

    def unread() -> list[int]:
        return [it.call("/app/conversations")[0]["unread"] for it in readers]

    with ExitStack() as cleanup:
        for node in readers:
            (known,) = node.call("/app/conversations")
            seen = {"seen": [known["last"]["place"]], "as_of": known["last"]["arrival"]}
            node.call(f"/app/conversations/{group}/read", "POST", seen)
        command = open_app(readers, cleanup)
        unseen, seen_texts = texts("Unseen", seconds * APP_TIMES), texts("Seen", seconds)
        with measured("a delivery, with the app in view", readers, len(seen_texts)):
            write([writer], group, seen_texts, APP_MESSAGES_A_SECOND)
        command(f"show {seen_texts[-1]}")
        command("hide")
        time.sleep(CALM_S)

        with measured("a second at rest, the app hidden", readers, seconds * APP_TIMES):
            time.sleep(seconds * APP_TIMES)
        before = unread()
        with measured("a delivery, with the app hidden", readers, len(unseen)):
            write([writer], group, unseen, APP_MESSAGES_A_SECOND)
        assert unread() == [it + len(unseen) for it in before]
        command(f"show {unseen[0]}")


def with_no_app(nodes: list[Node], group: str, seconds: int, clients: ThreadPoolExecutor) -> None:
    first, *others = nodes
    texts = [f"Report {number} ".ljust(200, "x") for number in range(seconds * MESSAGES_A_SECOND)]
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
        print(f"{name:34} {kib * 1024 / 1e6:8.1f} MB")


def main(program: str, count: str = "30", duration: str = "30", rows: str = "all") -> None:
    seconds = int(duration)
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

        if rows != "app":
            with_no_app(nodes, group, seconds, clients)
        with_the_app(first, others, group, seconds)


if __name__ == "__main__":
    main(*sys.argv[1:])
