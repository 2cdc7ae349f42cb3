#!/usr/bin/env python3
"""Plays a scenario on real processes, and says where the time from send to shown went.

Each node logs under the target `hops`, to a file in memory. Each reading is followed back from its client, through
the copies that first brought it, to its author's call. The stages, in the order in which a message meets them:

  call    from when the send was due until it was sealed     sync1   the author's sync
  line    in a sender's own queue, until its first try       dial    the same, if a handshake came between
  repair  from the first try to the one that arrived         flight  on the link
  core    in the socket and in the node, until it was kept   parked  all before, if it had to wait for its epoch
  pulled  all before, if the push missed a node              order   waiting for an earlier message
  sync2   the reader's sync                                  client  until the drill had read it

Usage: bench/hops.py [--node PROGRAM] [--quiet] FOLDER_OF_PROGRAMS SCENARIO --out DIR [the drill's other options]
"""

import argparse
import bisect
import gc
import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

STAGES = ["call", "sync1", "line", "dial", "repair", "flight", "core", "parked", "pulled", "order", "sync2", "client"]
BANDS = {"all": (0.0, 1.0), "p98-99.5": (0.98, 0.995), "p99.9+": (0.999, 1.0)}


class Try(NamedTuple):
    """A frame leaves, and what its sender believes of the way. All times are in milliseconds."""

    at: float
    is_calm: bool
    timeout: int
    us_per_100_bytes: int
    place: str


class Arrival(NamedTuple):
    at: float
    sender: str
    tag: str
    cargo: str


@dataclass
class Log:
    person: str = ""
    started_at: float = 0
    kept: dict[str, tuple[float, Arrival | None]] = field(default_factory=dict)
    shown: dict[str, float] = field(default_factory=dict)
    tries: dict[tuple[str, str], list[Try]] = field(default_factory=lambda: defaultdict(list))
    dials: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    syncs: list[tuple[float, float]] = field(default_factory=list)

    def durable_at(self, written_at: float) -> float:
        return self.syncs[min(bisect.bisect(self.syncs, (written_at,)), len(self.syncs) - 1)][1]


class Reading(NamedTuple):
    total: float
    due: float
    message: str
    stages: dict[str, float]
    tries: list[Try]


class Usage(NamedTuple):
    """The machine's counters: processor ticks in all, in the drill and stolen, and the disks' sectors and flushes."""

    at: float
    busy: int
    drill: int
    stolen: int
    sectors: int
    flushes: int


def read_time(line: str) -> float:
    return datetime.fromisoformat(line[:27]).timestamp() * 1e3


def read_log(path: Path) -> Log:
    log, came_at, arrival = Log(), 0.0, None
    for line in path.read_text().splitlines():
        said = line.partition(" hops: ")[2]
        if not said:
            if started := re.search(r"started id=(\w{8})", line):
                log.person, log.started_at = started[1], read_time(line)
            continue
        at = read_time(line)
        match said.split():
            case ["reads", waited]:
                came_at = at - int(waited) / 1e3
            case ["takes", sender, tag, *cargo]:
                arrival = Arrival(came_at, sender, tag, cargo[-1])
            case ["has", message]:
                log.kept.setdefault(message, (at, arrival))
            case ["shows", message]:
                log.shown.setdefault(message, at)
            case ["synced", took]:
                log.syncs.append((at - int(took) / 1e3, at))
            case ["sends", to, tag, calm, timeout, pace, place, *_]:
                log.tries[to, tag].append(Try(at, calm == "true", int(timeout), int(pace), place.split("(")[0]))
            case ["dials", to]:
                log.dials[to].append(at)
    return log


def follow(logs: dict[str, Log], log: Log, author: Log, reading: Reading) -> None:
    """Fills in the stages before a reader kept a message."""
    stages, message = reading.stages, reading.message
    sealed_at = author.kept[message][0]
    left_at = author.durable_at(sealed_at)
    stages["call"], stages["sync1"] = sealed_at - reading.due, left_at - sealed_at
    while log is not author:
        kept_at, arrival = log.kept[message]
        assert arrival
        if arrival.cargo not in ("push/message", "relay/message"):
            stages["pulled" if "messages" in arrival.cargo else "parked"] += kept_at - left_at
            return
        sender = logs[arrival.sender]
        tries = sender.tries[log.person, arrival.tag]
        # A try that left a moment ago is not the one that has arrived.
        first, last = tries[0], max((it for it in tries if it.at < arrival.at - 20), default=tries[0])
        ready_at = left_at if sender is author else sender.kept[message][0]
        has_dialled = any(ready_at <= at <= first.at for at in sender.dials[log.person])
        stages["dial" if has_dialled else "line"] += first.at - ready_at
        stages["repair"] += last.at - first.at
        stages["flight"] += arrival.at - last.at
        stages["core"] += kept_at - arrival.at
        reading.tries.append(first)
        log = sender


def read_readings(history: Path, logs: dict[str, Log]) -> tuple[list[Reading], float, float]:
    """All that can be followed, quickest first, and when the load began and ended by the wall clock."""
    nodes: list[Log] = []
    calls, sends, seen, phases = {}, {}, [], {}
    with history.open() as lines:
        for line in lines:
            if '{"event"' in line and '"shown"' not in line:
                continue
            match json.loads(line):
                case [at, {"event": {"n": node, "is": {"shown": {"id": message, "by": by}}}}] if node != by:
                    seen.append((at / 1e3, nodes[node], message[:8]))
                case [_, {"header": {"people": people}}]:
                    nodes = [logs[person[:8]] for person in people]
                case [_, {"call": call}]:
                    calls[call["call"]] = (call["due"] / 1e3, nodes[call["node"]])
                case [_, {"reply": {"call": call, "outcome": {"accepted": message}}}]:
                    sends[message[:8]] = calls[call]
                case [at, {"phase": phase}]:
                    phases[phase] = at / 1e3
    seen = [it for it in seen if it[2] in it[1].shown and it[2] in sends]
    origin = max(log.shown[message] - at for at, log, message in seen)
    readings = []
    for at, log, message in seen:
        due, author = sends[message]
        if origin + due < max(log.started_at, author.started_at) < origin + at:
            continue
        reading = Reading(at - due, origin + due, message, defaultdict(float), [])
        kept_at, shown_at = log.kept[message][0], log.shown[message]
        durable_at = min(log.durable_at(kept_at), shown_at)
        reading.stages.update(sync2=durable_at - kept_at, order=shown_at - durable_at, client=origin + at - shown_at)
        try:
            follow(logs, log, author, reading)
        except (KeyError, IndexError):
            continue
        readings.append(reading)
    return sorted(readings, key=lambda it: it.total), origin + phases["load"], origin + phases["quiet"]


def spread(values: Iterable[float], shares: Iterable[float] = (0.5, 0.9, 0.99)) -> str:
    ranked = sorted(values)
    return "/".join(f"{ranked[int(share * (len(ranked) - 1))]:.0f}" for share in shares) if ranked else "-"


def percentages(names: list[str]) -> str:
    counts = Counter(names).most_common()
    return " ".join(f"{name} {share}%" for name, count in counts if (share := 100 * count // len(names)))


def print_stages(history: Path, logs: dict[str, Log]) -> tuple[float, float]:
    readings, began, ended = read_readings(history, logs)
    for name, (low, high) in BANDS.items():
        band = readings[int(low * len(readings)) : int(high * len(readings))]
        means = {stage: sum(it.stages.get(stage, 0) for it in band) / len(band) for stage in STAGES}
        tries = [each for it in band for each in it.tries]
        print(f"{name}: mean ms", " ".join(f"{stage} {mean:.0f}" for stage, mean in means.items() if mean >= 0.5))
        print("  longest stage:", percentages([max(it.stages, key=it.stages.__getitem__) for it in band]))
        print(
            f"  {len(tries) / len(band):.2f} hops:",
            percentages([it.place + ("" if it.is_calm else "-braked") for it in tries]),
            f"timeout {spread(it.timeout for it in tries)} us/100B {spread(it.us_per_100_bytes for it in tries)}",
        )
    tenths, syncs = defaultdict(list), defaultdict(list)
    for reading in readings:
        tenths[int(10 * (reading.due - began) / (ended - began))].append(reading.total)
    for start, end in (it for log in logs.values() for it in log.syncs if began <= it[0] < ended):
        syncs[int(10 * (start - began) / (ended - began))].append(end - start)
    print("p50/p99 by tenth of the load:", *(spread(tenths[it], (0.5, 0.99)) for it in range(10)))
    print("of a sync:", *(spread(syncs[it], (0.5, 0.99)) for it in range(10)))
    return began, ended


def read_usage(drill: int) -> Usage:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    own = Path(f"/proc/{drill}/stat").read_text().split()
    disks = [[int(it) for it in path.read_text().split()] for path in Path("/sys/block").glob("*/stat")]
    sectors, flushes = (sum(disk[column] for disk in disks) for column in (6, 15))
    busy = sum(ticks[:3] + ticks[5:7])
    return Usage(time.time() * 1e3, busy, int(own[13]) + int(own[14]), ticks[7], sectors, flushes)


def print_usage(usages: list[Usage]) -> None:
    ms, busy, drill, stolen, sectors, flushes = (b - a for a, b in zip(usages[0], usages[-1], strict=True))
    cores = 1e3 / os.sysconf("SC_CLK_TCK") / ms
    print(
        f"cores: busy {busy * cores:.1f} drill {drill * cores:.1f} stolen {stolen * cores:.1f};",
        f"disk: {sectors * 0.512 / ms:.0f} MB/s {1e3 * flushes / ms:.0f} flushes/s",
    )


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    figures = ("shown_ms", "saved_ms", "cpu_ms_per_s", "rss_mb")
    print(
        f"seed {report['seed']} set-up {report['setup_s']:.0f}s",
        *(f"{name} " + "/".join(f"{report[name][it]:.0f}" for it in ("p50", "p99", "max")) for name in figures),
        f"air {report['air']['bytes'] / report['air']['floor_bytes']:.2f} unshown {report['never_shown']}",
        "broken",
        [name for name, promise in report["promises"].items() if promise["broken"]],
    )


def play(programs: Path, node: Path, out: Path, options: list[str], quiet: bool) -> tuple[int, list[Usage], list[Log]]:
    """Runs the drill. Returns its exit code, the machine's counters every half second, and the nodes' logs."""
    out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as logs, tempfile.TemporaryDirectory(dir=out) as beside:
        # The drill starts the `tidewater` that is beside it. The fourth argument is the node's folder.
        wrapper, program = Path(beside, "tidewater"), shlex.quote(str(node.resolve()))
        wrapper.write_text(f'#!/bin/bash\nexec {program} "$@" 2>>"{logs}/${{4//\\//_}}"\n')
        wrapper.chmod(0o755)
        command = [shutil.copy(programs / "tidewater-drill", beside), "--out", str(out), *options]
        environment = os.environ | ({} if quiet else {"TIDEWATER_LOG": "warn,tidewater::daemon=info,hops=trace"})
        drill, usages = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL), []
        while drill.poll() is None:
            usages.append(read_usage(drill.pid))
            time.sleep(0.5)
        with Pool(len(os.sched_getaffinity(0))) as pool:
            return drill.returncode, usages, list(pool.imap(read_log, Path(logs).iterdir()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--node", type=Path, help="another `tidewater` than the one beside the drill")
    parser.add_argument("--quiet", action="store_true", help="logs nothing, and gives only the report's figures")
    args, rest = parser.parse_known_args()
    code, usages, logs = play(args.programs, args.node or args.programs / "tidewater", args.out, rest, args.quiet)
    if not (args.out / "report.json").exists():
        raise SystemExit(f"the drill ended with {code}, and gave no report")
    print_report(args.out / "report.json")
    if not args.quiet:
        began, ended = print_stages(args.out / "history.jsonl", {log.person: log for log in logs})
        print_usage([it for it in usages if began <= it.at <= ended])
    return code


if __name__ == "__main__":
    gc.disable()
    raise SystemExit(main())
