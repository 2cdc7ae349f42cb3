#!/usr/bin/env python3
"""Checks Tidewater's promises from outside: real nodes, their public API, and nothing else.

Exits with 0 if every promise held, 1 if one was broken, and 2 if the run was unusable.
"""

import argparse
import json
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

import judge
from mesh.node import Unusable
from mesh.record import Record
from mesh.run import LARGE_GROUP, LARGE_NODES, USUAL_NODES, Run

EXAMPLES = 5
# From this many members on, a group is well past those in which everyone is sent a copy directly.
LARGE_FROM = 64


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/tidewater")
    add("--seed", type=int, default=1, help="draws the groups, the load, the loss and the faults")
    add("--duration", type=float, default=45, help="seconds of load and faults (default 45)")
    size = parser.add_mutually_exclusive_group().add_argument
    size("--nodes", type=int, default=USUAL_NODES, choices=range(8, 65), metavar="N",
         help=f"default {USUAL_NODES}")
    size("--large", action="store_true", help=f"{LARGE_NODES} nodes, with one group of {LARGE_GROUP}")
    add("--absence", type=int, default=400, help="epochs that one node misses (default 400)")
    add("--ci", action="store_true", help="report what depends on speed, but do not judge it")
    add("--out", type=Path, help="a new folder to keep the run in (default: kept if it fails)")
    add("--judge", type=Path, metavar="RECORD", help="run nothing, and judge this record.jsonl")
    options = parser.parse_args()
    if options.large:
        options.nodes = LARGE_NODES
    return options


def lag(entries):
    """The median and the 99th percentile of how late the relay was."""
    late = sorted(ms for entry in entries for ms, count in entry.get("lag", ()) for _ in range(count))
    return f"p50 {late[len(late) // 2]}, p99 {late[len(late) * 99 // 100]} ms" if late else "unknown"


def describe(history):
    """Says how much happened, so that a run in which little did is seen as such."""
    def tally(names):
        return ", ".join(f"{count} {name}" for name, count in sorted(Counter(names).items()))

    [load], [absence] = history.of("load"), history.of("absence")
    children = Counter(parent for parent, _ in {
        (event.body["parent"], event.body["id"]["hash"]) for _, _, event in history.events("epoch")})
    quiet = history.of("quiet")[0]["t"]
    faults = [entry["how"] for entry in history.of("down") + history.of("new_life") if entry["t"] < quiet]
    faults += [entry["kind"] for entry in history.entries if entry.get("sides") or entry["kind"] == "hold"]
    print(f"seed {load['seed']}: {len(history.person)} nodes, {load['loss']:.0%} loss; {tally(faults)}")
    print("requests:", tally(call["op"] for call in history.of("call")))
    entered = {event.body["id"]["hash"] for _, _, event in history.events("epoch")
               if event.t > history.of("full_disk")[0]["t"]}
    sizes = [len(roster) for (*_, hash_), roster in history.rosters.items() if hash_ in entered]
    print(f"{len(history.by_id)} messages, shown {sum(1 for _ in history.events('shown'))} times; "
          f"{len(sizes)} epochs under load, {sum(size >= LARGE_FROM for size in sizes)} of them with "
          f"{LARGE_FROM} or more")
    print(f"{sum(event.body['left_out'] > 0 for _, _, event in history.events('shown'))} shown with `left_out`")
    surveys = [survey for survey in history.of("survey") if survey["began"] - quiet < judge.epochs.CONVERGENCE_S]
    print(f"the relay's own delay: {lag(history.of('quiet'))} until the quiet; {lag(surveys)} in its first ten seconds")
    print(*(f"{trial['trouble']}: {trial['seconds']:.1f} s;" for trial in history.of("exchange")), end=" ")
    print(f"{sum(count > 1 for parent, count in children.items() if parent)} forks; "
          f"{absence['behind']} epochs caught up in {absence['seconds']:.1f} s; "
          f"converged within {judge.epochs.seconds_to_converge(history)} s\n")


def judge_run(entries, timed):
    """Says what happened and how each promise fared, and returns whether all held."""
    history = judge.History(entries)
    describe(history)
    return report(history, timed)


def report(history, timed):
    """Prints a result for each promise, and returns whether all held."""
    words = []
    for number, result in enumerate(judge.judge(history), 1):
        word = "BROKEN" if result.broken else "held" if result.cases else "no case"
        if result.check in judge.TIMED and not timed:
            word = "unjudged"
        words.append(word)
        print(f"{number:2} {word:8} {len(result.broken):4}/{result.cases:<6} {result.check.__doc__}")
        for complaint in result.broken[:EXAMPLES]:
            print(f"{'':24}- {complaint}")
    held, broken = words.count("held"), words.count("BROKEN")
    print(f"\n{held} passed, {broken} failed, {len(words) - held - broken} skipped")
    return not broken


def main():
    options = parse_options()
    if options.judge:
        entries = [json.loads(line) for line in options.judge.read_text().splitlines()]
        return 0 if judge_run(entries, not options.ci) else 1
    keep = options.out is not None
    options.out = options.out or Path(tempfile.mkdtemp(prefix=f"outside-{options.seed}-"))
    try:
        options.out.mkdir(parents=True, exist_ok=not keep)
        record = Record(options.out / "record.jsonl")
        Run(options, record, judge.settled).play()
    except (Unusable, OSError, KeyboardInterrupt) as error:
        print(f"the run in {options.out} is unusable: {error!r}", file=sys.stderr)
        return 2
    held = judge_run(record.entries(), not options.ci)
    if held and not keep:
        shutil.rmtree(options.out)
    else:
        print(f"The record and the nodes' logs are in {options.out}")
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
