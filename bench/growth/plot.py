#!/usr/bin/env python3
"""Draws the plots of journal/growth.md from the CSV files of measure.py. Needs matplotlib."""

import csv
import sys
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import EngFormatter

WAITS = ["later p99 ms", "p50 ms"]
MEMORY = ["peak MB, busy", "peak MB, restarted"]
STARTS = ["slowest start ms", "start ms"]

# For each plot its x axis, and for each panel a title, a sweep and its columns.
PLOTS = {
    name: (
        x,
        [
            ("Wait, ms", name, WAITS),
            ("Sent by a node, B/s", name, ["B/s a node"]),
            ("Memory, MB", f"{name}-real", MEMORY),
            ("Start-up, ms", f"{name}-real", STARTS),
        ],
    )
    for name, x in [("size", "members"), ("groups", "groups a node")]
} | {
    "history": (
        "messages",
        [
            ("Memory, MB", "history-real", ["peak MB, never restarted", "peak MB, restarted"]),
            ("Start-up, ms", "history-real", STARTS),
            ("Disk, MB", "history-real", ["disk MB"]),
        ],
    ),
    "load": (
        "messages/s",
        [
            ("Wait at 100 members, ms", "load-100", WAITS),
            ("Wait at 500 members, ms", "load-500", WAITS),
        ],
    ),
}


def draw(axes, rows, x, columns):
    """One panel. It starts at zero, unless it spans so much that only a log scale shows it."""
    values = {column: [float(row[column]) for row in rows] for column in columns}
    for column, ys in values.items():
        axes.plot([float(row[x]) for row in rows], ys, marker=".", label=column)
    top = values[columns[0]]
    if max(top) > 30 * min(top):
        axes.set_yscale("log")
    else:
        axes.set_ylim(0, 1.45 * max(top))
    axes.set(xscale="linear" if x == "messages/s" else "log", xlabel=x)
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(EngFormatter(sep=""))
    if len(columns) > 1:
        axes.legend(frameon=False, loc="upper left", fontsize=7)


def main(folder):
    """Writes one SVG for each plot, beside the CSV files."""
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "growth", "font.size": 8}
    for name, (x, panels) in PLOTS.items():
        figure, row = plt.subplots(1, len(panels), figsize=(9, 2.3), layout="constrained")
        for axes, (title, sweep, columns) in zip(row, panels):
            with open(folder / f"{sweep}.csv") as file:
                draw(axes, list(csv.DictReader(file)), x, columns)
            axes.set_title(title, loc="left")
        figure.savefig(folder / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} FOLDER")
    main(Path(sys.argv[1]))
