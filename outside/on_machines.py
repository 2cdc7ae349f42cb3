#!/usr/bin/env python3
"""The outside check on several real machines, with a group of 500. PROMISES.md says how to run it.

`judge` exits with 0 if every promise held, and 1 if one was broken.
"""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

import judge
from check import report
from machines import kit, records
from machines.machine import Machine


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/tidewater")
    command = parser.add_subparsers(dest="command", required=True).add_parser
    add = command("kit", help="make the folder that every machine needs").add_argument
    add("kit", type=Path)
    add("hosts", nargs="+", help="each machine's IPv4 address")
    add("--nodes", type=int, default=520)
    add("--seed", type=int, default=1)
    add = command("run", help="run one machine's share, or carry on after a power cut").add_argument
    add("kit", type=Path)
    add("--machine", type=int, required=True, help="its place among the hosts, from 0")
    add("--load-begins", type=float, required=True, help="a Unix time that leaves a minute for the groups to form")
    add("--data", type=Path, required=True, help="a folder on a disk of its own, which is filled and loses its power")
    add("--out", type=Path, required=True, help="a folder on a disk that keeps what it is given")
    add("--log", default="info")
    add = command("judge", help="merge the machines' records, and judge them").add_argument
    add("records", type=Path, nargs="+")
    add("--partitions", type=json.loads, default=[], help="such as [[UNIX_TIME, [[0, 1], [2, 3, 4]]], [UNIX_TIME, []]]")
    return parser.parse_args()


def describe(history):
    """Says how much happened."""
    def tally(names):
        return ", ".join(f"{count} {name}" for name, count in sorted(Counter(names).items()))

    quiet = history.of("quiet")[0]["t"]
    faults = [entry["how"] for entry in history.of("down") + history.of("new_life") if entry["t"] <= quiet]
    print(f"seed {history.of('load')[0]['seed']}: {len(history.person)} nodes; {tally(faults)}")
    print("requests:", tally(call["op"] for call in history.of("call")))
    print("not taken:", tally((call["reply"] or {}).get("error", "unanswered")
                              for call in history.of("call") if call["status"] != 200))
    print(f"{len(history.by_id)} messages, shown {len(history.events('shown'))} times; {len(history.rosters)} epochs, "
          f"the largest of {max(map(len, history.rosters.values()))}; quiet from {quiet:.1f} s; "
          f"converged within {judge.epochs.seconds_to_converge(history)} s\n")


def main():
    options = parse_options()
    if options.command == "kit":
        kit.make(options.kit, options.binary, options.hosts, options.nodes, options.seed)
    elif options.command == "run":
        Machine(options).play()
    else:
        history = judge.History(records.merge(sorted(options.records), options.partitions))
        describe(history)
        return 0 if report(history, timed=True) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
