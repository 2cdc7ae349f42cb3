#!/usr/bin/env python3
"""Says where the time of a run on many machines went: before a split, during it, after it, and for its backlog.

    bench/timetable.py play FOLDER_OF_PROGRAMS --out DIR SCENARIO [the drill's other options]    on each machine
    bench/timetable.py print SCENARIO DIR/history.jsonl TRACE...                                 once, with all traces

`play` leaves DIR/trace.pickle. Every reading is timed, and those of one message in 16 are followed back through the
stages that bench/hops.py names. The scenario has one partition, between two ranges of nodes, and one heal.
A machine that vanished has no trace, and one that lost its power has only that of its last start. Readings that went
through what is missing are timed, and not followed.

A reading of the backlog is followed back to the first copy that crossed. `uncrossed` is from the heal until that left,
`unasked` is how long each later holder had it before it left, `flight` includes repairs, and `hops` counts the copies.
"""

import argparse
import gc
import json
import pickle
import statistics
import tomllib
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

import hops
from hops import Log, Reading, Usage

PHASES = ("before", "split", "healed", "backlog")
BANDS = {"to p90": (0.0, 0.9), "p90 to p99": (0.9, 0.99), "slowest 1%": (0.99, 1.0)}
STAGES = ("uncrossed", "unasked", *hops.STAGES, "hops")
SHARES = (0.5, 0.9, 0.99, 1.0)


class Trace(NamedTuple):
    """What one machine saw, by its own wall clock. `disk_ms` is its nodes' time in syncs, by second."""

    logs: list[Log]
    usages: list[Usage]
    disk_ms: dict[int, float]


class Split(NamedTuple):
    """Its times in milliseconds of the load, and the first node of the second side."""

    begins: float
    heals: float
    edge: int


@dataclass
class Phase:
    """Waits count from the send, and a backlog's from the heal."""

    by_message: dict[str, "array[float]"] = field(default_factory=lambda: defaultdict(lambda: array("f")))
    longest_by_node: dict[int, float] = field(default_factory=lambda: defaultdict(float))
    sample: list["Shown"] = field(default_factory=list)


class Shown(NamedTuple):
    at: float
    due: float
    message: str
    author: int
    reader: int


class History(NamedTuple):
    people: list[str]
    marks: dict[str, float]
    phases: dict[str, Phase]


def is_sampled(message: str) -> bool:
    return message[0] == "0"


def play(programs: Path, out: Path, options: list[str]) -> int:
    code, usages, logs = hops.play(programs, programs / "tidewater", out, options, quiet=False)
    disk_ms: dict[int, float] = defaultdict(float)
    for log in logs:
        for began, ended in log.syncs:
            disk_ms[int(ended / 1e3)] += ended - began
        log.kept = {message: kept for message, kept in log.kept.items() if is_sampled(message)}
        log.shown = {message: at for message, at in log.shown.items() if is_sampled(message)}
        ends = {log.durable_at(at) for at, _ in log.kept.values()}
        log.syncs = [sync for sync in log.syncs if sync[1] in ends]
    with (out / "trace.pickle").open("wb") as file:
        pickle.dump(Trace(logs, usages, disk_ms), file)
    return code


def frames_taken(path: Path) -> set[tuple[str, str]]:
    """The receiver and tag of each frame that first brought a message of the sample."""
    logs = pickle.loads(path.read_bytes()).logs
    return {(log.person, arrival.tag) for log in logs for _, arrival in log.kept.values() if arrival}


def read_trace(frames: set[tuple[str, str]], path: Path) -> Trace:
    trace: Trace = pickle.loads(path.read_bytes())
    for log in trace.logs:
        log.tries = {frame: tries for frame, tries in log.tries.items() if frame in frames}
    return trace


def read_split(scenario: Path) -> Split:
    events = {event["do"]: event for event in tomllib.loads(scenario.read_text())["event"]}
    edge = int(events["partition"]["sides"][1].partition("..")[0])
    return Split(1e3 * events["partition"]["at_s"], 1e3 * events["heal"]["at_s"], edge)


def read_history(path: Path, split: Split) -> History:
    history = History([], {}, {name: Phase() for name in PHASES})
    calls, sends, seen = {}, {}, []
    with path.open() as lines:
        for line in lines:
            if '{"event"' in line and '"shown"' not in line:
                continue
            match json.loads(line):
                case [at, {"event": {"n": node, "is": {"shown": {"id": message, "by": by}}}}] if node != by:
                    seen.append((at / 1e3, node, message[:8]))
                case [_, {"header": {"people": people}}]:
                    history.people[:] = [person[:8] for person in people]
                case [_, {"call": call}]:
                    calls[call["call"]] = (call["due"] / 1e3, call["node"])
                case [_, {"reply": {"call": call, "outcome": {"accepted": message}}}]:
                    sends[message[:8]] = calls[call]
                case [at, {"phase": name}]:
                    history.marks.setdefault(name, at / 1e3)
    begins, heals = history.marks["load"] + split.begins, history.marks["load"] + split.heals
    for at, reader, message in seen:
        due, author = sends[message]
        if due < heals < at and (author < split.edge) != (reader < split.edge):
            name, due = "backlog", heals
        else:
            name = "before" if due < begins else "split" if due < heals else "healed"
        phase, wait = history.phases[name], at - due
        phase.by_message[message].append(wait)
        phase.longest_by_node[reader] = max(phase.longest_by_node[reader], wait)
        if is_sampled(message):
            phase.sample.append(Shown(at, due, message, author, reader))
    return history


def shift(log: Log, ms: float) -> None:
    log.kept = {
        message: (at + ms, arrival and arrival._replace(at=arrival.at + ms))
        for message, (at, arrival) in log.kept.items()
    }
    log.shown = {message: at + ms for message, at in log.shown.items()}
    log.syncs = [(began + ms, ended + ms) for began, ended in log.syncs]
    for tries in log.tries.values():
        tries[:] = [each._replace(at=each.at + ms) for each in tries]
    for dials in log.dials.values():
        dials[:] = [at + ms for at in dials]


def set_clocks(history: History, traces: list[Trace]) -> list[float]:
    """Puts all logs on the drill's clock, by each machine's quickest showing. Returns what was added to each."""
    homes = {log.person: (machine, log) for machine, trace in enumerate(traces) for log in trace.logs}
    offsets = [float("inf")] * len(traces)
    for shown in (shown for phase in history.phases.values() for shown in phase.sample):
        machine, log = homes.get(history.people[shown.reader], (0, Log()))
        if shown.message in log.shown:
            offsets[machine] = min(offsets[machine], shown.at - log.shown[shown.message])
    for machine, log in homes.values():
        shift(log, offsets[machine])
    return offsets


def follow_backlog(logs: dict[str, Log], log: Log, is_beyond: Callable[[Log], bool], reading: Reading) -> None:
    """Fills in the stages from the heal until a reader kept a message from beyond the split."""
    while not is_beyond(log):
        kept_at, arrival = log.kept[reading.message]
        assert arrival
        sender = logs[arrival.sender]
        # What had waited for its epoch is kept after some other frame, whose sender may have got it later.
        if "message" not in arrival.cargo or sender.kept[reading.message][0] >= kept_at:
            reading.stages["parked"] = kept_at - reading.due
            return
        left_at = sender.tries[log.person, arrival.tag][0].at
        if is_beyond(sender):
            reading.stages["uncrossed"] = left_at - reading.due
        else:
            reading.stages["unasked"] += left_at - sender.kept[reading.message][0]
        reading.stages["flight"] += kept_at - left_at
        reading.stages["hops"] += 1
        log = sender


def follow(shown: Shown, people: list[str], logs: dict[str, Log], sides: dict[str, bool] | None) -> Reading | None:
    """A reading's stages, unless a log on its way lacks a line. The backlog's need the side of each person."""
    reading = Reading(shown.at - shown.due, shown.due, shown.message, defaultdict(float), [])
    try:
        log = logs[people[shown.reader]]
        kept_at, shown_at = log.kept[shown.message][0], log.shown[shown.message]
        durable_at = min(log.durable_at(kept_at), shown_at)
        reading.stages.update(sync2=durable_at - kept_at, order=shown_at - durable_at, client=shown.at - shown_at)
        if sides:
            follow_backlog(logs, log, lambda it: sides[it.person] != sides[log.person], reading)
        else:
            hops.follow(logs, log, logs[people[shown.author]], reading)
    except (KeyError, IndexError):
        return None
    return reading


def print_phase(
    name: str, phase: Phase, trace: Callable[[Shown], Reading | None], machine_of: list[int | None]
) -> None:
    messages = [sorted(waits) for waits in phase.by_message.values()]
    print(f"{name}: {sum(map(len, messages))} readings; p50/p90/p99/last in ms")
    print("  readings:", hops.spread((wait for waits in messages for wait in waits), SHARES))
    print("  each node's longest:", hops.spread(phase.longest_by_node.values(), SHARES))
    for label, share in (("half", 0.5), ("90%", 0.9), ("all", 1.0)):
        reached = (waits[int(share * (len(waits) - 1))] for waits in messages)
        print(f"  a message has reached {label}:", hops.spread(reached, SHARES))
    followed = [(reading, shown) for shown in phase.sample if (reading := trace(shown))]
    followed.sort(key=lambda pair: pair[0].total)
    print(f"  followed {len(followed)} of {len(phase.sample)}; mean ms by stage")
    for label, (low, high) in BANDS.items():
        band = followed[int(low * len(followed)) : int(high * len(followed))]
        means = {stage: statistics.fmean(reading.stages[stage] for reading, _ in band) for stage in STAGES}
        worst = Counter(machine_of[shown.reader] for _, shown in band).most_common(3)
        print(f"  {label}:", *(f"{stage} {mean:.1f}" for stage, mean in means.items() if abs(mean) >= 0.05), end="; ")
        print("machines", *(f"{machine}: {count / len(band):.0%}" for machine, count in worst))


def machine_figures(trace: Trace, began: float, ended: float) -> dict[str, float]:
    """Hundredths of a core, which are the kernel's ticks a second, and a node's milliseconds a second in syncs."""
    usages = [usage for usage in trace.usages if began <= usage.at <= ended]
    first, last = usages[0], usages[-1]
    seconds = (last.at - first.at) / 1e3
    ticks = {name: (getattr(last, name) - getattr(first, name)) / seconds for name in ("busy", "drill", "stolen")}
    disk = statistics.fmean(trace.disk_ms.get(second, 0) for second in range(int(began / 1e3), int(ended / 1e3)))
    return ticks | {"sync ms/s": disk / len(trace.logs)}


def print_machines(name: str, figures: Iterable[dict[str, float]]) -> None:
    rows = list(figures)
    spreads = (f"{key} {hops.spread((row[key] for row in rows), (0.5, 0.9, 1.0))}" for key in rows[0])
    print(f"machines, {name}; p50/p90/last, in % of a core:", "; ".join(spreads))


def print_table(scenario: Path, path: Path, trace_paths: list[Path]) -> None:
    split = read_split(scenario)
    with Pool(maxtasksperchild=1) as pool:
        frames = set().union(*pool.imap(frames_taken, trace_paths))
        traces = list(pool.imap(partial(read_trace, frames), trace_paths))
    history = read_history(path, split)
    offsets = set_clocks(history, traces)
    logs = {log.person: log for trace in traces for log in trace.logs}
    homes = {log.person: machine for machine, trace in enumerate(traces) for log in trace.logs}
    machine_of = [homes.get(person) for person in history.people]
    sides = {person: node < split.edge for node, person in enumerate(history.people)}
    for name, phase in history.phases.items():
        stages_of = partial(follow, people=history.people, logs=logs, sides=sides if name == "backlog" else None)
        print_phase(name, phase, stages_of, machine_of)
    load = history.marks["load"]
    edges = (load, load + split.begins, load + split.heals, history.marks["quiet"])
    for name, began, ended in zip(PHASES, edges, edges[1:], strict=False):
        pairs = (it for it in zip(traces, offsets, strict=True) if it[0].usages[0].at + it[1] <= began)
        print_machines(name, (machine_figures(trace, began - offset, ended - offset) for trace, offset in pairs))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    playing, printing = commands.add_parser("play"), commands.add_parser("print")
    playing.add_argument("programs", type=Path)
    playing.add_argument("--out", type=Path, required=True)
    printing.add_argument("scenario", type=Path)
    printing.add_argument("history", type=Path)
    printing.add_argument("traces", type=Path, nargs="+")
    args, options = parser.parse_known_args()
    if args.command == "play":
        return play(args.programs, args.out, options)
    print_table(args.scenario, args.history, args.traces)
    return 0


if __name__ == "__main__":
    gc.disable()
    raise SystemExit(main())
