#!/usr/bin/env python3
"""Measures how Tidewater grows, and writes one CSV file for each sweep. See journal/growth.md."""

import argparse
import csv
from functools import partial
from pathlib import Path

import real
import simulated
import thinnest

SWEEPS = {
    "size": simulated.size,
    "groups": simulated.groups,
    "load-100": partial(simulated.load, 100),
    "load-500": partial(simulated.load, 500),
    "flood": simulated.flood,
    "thinnest": thinnest.sweep,
    "size-real": real.size,
    "groups-real": real.groups,
    "history-real": real.history,
    "disk-real": real.disk,
    "churn-real": real.churn,
}


def cell(value):
    """No figure here is good to more than three digits."""
    if isinstance(value, float):
        return round(value) if value >= 100 else f"{value:.3g}"
    return value


def run(setup, name):
    """Prints the sweep as a Markdown table, row by row, since some take minutes."""
    print(f"\n{name}\n")
    with open(setup.out / f"{name}.csv", "w", buffering=1) as file:
        table = csv.writer(file, lineterminator="\n")
        for at, row in enumerate(SWEEPS[name](setup)):
            if at == 0:
                table.writerow(row)
                print("|", " | ".join(row), "|\n" + "|--:" * len(row) + "|")
            cells = [str(cell(value)) for value in row.values()]
            table.writerow(cells)
            print("|", " | ".join(cells), "|", flush=True)


def main():
    """Runs the sweeps that are named, or all."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweeps", nargs="*", help=f"any of {', '.join(SWEEPS)} (default: all)")
    parser.add_argument("--out", type=Path, default=simulated.REPOSITORY / "out/growth")
    parser.add_argument("--programs", type=Path, default=simulated.REPOSITORY / "target/release")
    parser.add_argument("--seed", type=int, default=1, help="of the simulated runs")
    setup = parser.parse_args()
    if unknown := set(setup.sweeps) - set(SWEEPS):
        parser.error(f"no such sweep: {', '.join(unknown)}")
    setup.out.mkdir(parents=True, exist_ok=True)
    for name in setup.sweeps or SWEEPS:
        run(setup, name)


if __name__ == "__main__":
    main()
