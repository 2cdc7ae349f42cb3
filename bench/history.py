#!/usr/bin/env python3
"""Times the everyday calls on a history of so many messages, and checks each answer.

Two real nodes on loopback write the history by turns, and then a shift of up to 1,000 more messages.
Every figure is the first node's, in milliseconds: the first run, and then the median and the worst of five more.

Usage: bench/history.py PROGRAM MESSAGES [EARLIER_PROGRAM]
The earlier program, if one is named, writes the history before the shift.
"""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

WRITERS = 16
LONGEST_LOG = 100_000
LAST = "The last word"


class Node:
    def __init__(self, program: str, data: Path, cleanup: ExitStack, listen: str = "127.0.0.1:0") -> None:
        self.data, self.listen = data, listen
        self.start(program)
        cleanup.callback(self.stop)

    def start(self, program: str) -> None:
        self.program = [program, "--data", str(self.data)]
        flags = ["--listen", self.listen, "--api", "127.0.0.1:0", "--no-discovery", "--log", "error"]
        self.process = subprocess.Popen([*self.program, "node", *flags], stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline()
        self.api = json.loads((self.data / "api.json").read_text())
        self.listen = self.api["listen"]

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def text(self, path: str, method: str = "GET", body: object = None) -> str:
        while True:
            link = http.client.HTTPConnection(self.api["url"].removeprefix("http://"))
            headers = {"Authorization": "Bearer " + self.api["token"], "Content-Type": "application/json"}
            link.request(method, "/v1" + path, None if body is None else json.dumps(body), headers)
            answer = link.getresponse()
            text = answer.read().decode()
            link.close()
            if answer.status != 429:
                assert answer.status == 200, text
                return text
            time.sleep(0.02)

    def call(self, path: str, method: str = "GET", body: object = None) -> Any:
        return json.loads(self.text(path, method, body))

    def cli(self, *words: str) -> str:
        return subprocess.check_output([*self.program, *words], text=True).strip()

    def follow(self) -> str:
        """What `read --follow` prints until it has reached the present."""
        command, said = [*self.program, "read", "--follow"], []
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as reader:
            for line in reader.stdout or []:
                said.append(line)
                if LAST in line:
                    break
            reader.kill()
        return "".join(said)


def write(nodes: list[Node], group: str, count: int, last: str) -> None:
    def send(number: int) -> None:
        draft = {"text": f"Report {number}: water at the landing is down 20 cm since noon."}
        nodes[number % 2].call(f"/groups/{group}/messages", "POST", draft)

    cursor = nodes[0].call("/me")["cursor"]
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(send, range(count)))
    nodes[1].call(f"/groups/{group}/messages", "POST", {"text": last})
    while last not in (page := nodes[0].text(f"/events?after={cursor}")):
        cursor = ([{"cursor": cursor}, *json.loads(page)])[-1]["cursor"]


def measure(name: str, reports: int, work: Callable[[], str]) -> None:
    times = []
    for _ in range(6):
        began = time.perf_counter()
        said = work()
        times.append(1000 * (time.perf_counter() - began))
        assert said.count("Report ") == reports, (name, said.count("Report "), reports)
    print(f"{name:44} {times[0]:7.0f} {statistics.median(times[1:]):7.0f} {max(times[1:]):7.0f}", flush=True)


def measure_app(base: Node, group: str) -> None:
    def search(words: str) -> str:
        found = {"more": True, "entries": [], "before": 2**62}
        while found["more"] and not found["entries"]:
            found = base.call(f"/app/search?text={words}&before={found['before']}")
        return json.dumps(found)

    def page() -> str:
        base.text("/app/conversations")
        return json.dumps(base.call(f"/app/conversations/{group}/entries")["entries"][-2])

    measure("the app's list and page", 1, page)
    measure("search, a common word", 50, lambda: search("landing"))
    measure("search, a word that is nowhere", 0, lambda: search("helicopter"))


def measure_features(base: Node, joiner: Node, group: str, shift: int) -> None:
    path, me = f"/groups/{group}", joiner.call("/me")
    measure("send", 0, lambda: base.cli("send", group, "Copy"))
    measure("status and group show", 0, lambda: base.cli("status") + base.cli("group", "show", group))
    sent = base.cli("send", group, "Gate 4")
    measure("correct", 0, lambda: base.cli("correct", group, sent, "Gate 9"))
    measure("forward", 0, lambda: base.cli("forward", group, base.cli("send", group, "Copy"), group))
    measure("brief, pinned and read", 1, lambda: base.cli("brief", group, "Report in") and base.cli("brief", group))
    for number in range(100):
        base.cli("map", "mark", group, f"29.{number},-95.3", "Report here")
    measure("map show, 100 markers", 100, lambda: base.cli("map", "show", group))
    base.call(f"{path}/members", "POST", {"cards": [me["card"]]})
    last = [json.loads(it)["what"] for it in base.cli("read", "--json", "--last", str(shift)).splitlines()]
    found = [it for what in last for it in what.values() if "content" in it and "landing" in it["content"]["text"]]
    sharing = {"to": [me["id"]], "since_unix_s": found[0]["sent_at_unix_s"] - 1, "messages": [it["id"] for it in found]}
    while base.call(path)["waiting"]:
        time.sleep(0.05)
    measure(f"a handover of {len(found)}", 0, lambda: base.text(f"{path}/handovers", "POST", sharing))
    handover = base.call(f"{path}/handovers", "POST", sharing)["id"]
    while handover not in joiner.text("/events?after=0"):
        time.sleep(0.05)
    measure("shared, all of it", len(found), lambda: joiner.cli("shared", group, handover))


def main(program: str, messages: str, earlier: str = "") -> None:
    total = int(messages)
    shift = min(total, 1000)
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        base, boat = nodes = [Node(earlier or program, folder / name, cleanup) for name in "ab"]
        group = base.call("/groups", "POST", {"name": "River"})["id"]
        base.call(f"/groups/{group}/members", "POST", {"cards": [boat.call("/me")["card"]]})
        while not any(it["epoch"] for it in boat.call("/groups")):
            time.sleep(0.05)
        write(nodes, group, total - shift, "The end of the history")
        for node in nodes:
            node.stop()
            node.start(program)
        if earlier:
            measure("read --last 20, just after the upgrade", 19, lambda: base.cli("read", "--last", "20"))
        time.sleep(2)
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        write(nodes, group, shift, LAST)

        measure_app(base, group)
        for form in ["json", "csv", "html"]:
            path = f"/log?from={start}&format={form}"
            measure(f"a shift's log, API, {form}", shift, lambda: base.text(path))  # noqa: B023
        measure("a shift's log, command line, csv", shift, lambda: base.cli("log", "--from", start, "--format", "csv"))
        measure("the last 20, API", 19, lambda: base.text("/events/search?last=20"))
        measure("read --last 20", 19, lambda: base.cli("read", "--last", "20"))
        measure("read --since", shift, lambda: base.cli("read", "--since", start))
        measure("read --follow, to the present", min(total, 999), base.follow)
        measure("read, all", total, lambda: base.cli("read"))
        if total <= LONGEST_LOG:
            measure("the log of it all, command line, csv", total, lambda: base.cli("log", "--format", "csv"))
        measure("the export, API, csv", total, lambda: base.text(f"/app/conversations/{group}/export?format=csv"))
        measure_features(base, Node(program, folder / "c", cleanup), group, shift + 140)


if __name__ == "__main__":
    main(*sys.argv[1:])
