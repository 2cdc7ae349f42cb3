#!/usr/bin/env python3
"""Simulates the first networks with a restart that scenarios/sites.py and fields.py draw from a seed on.

    restarts.py DRILL FIRST_SEED COUNT

It prints a line for each: its seed; the p99 of shown_ms, of the worst cell and of the backlog, in
seconds; the readings left unshown; and the initials of the broken promises.
"""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parent.parent / "scenarios"


def draw(generator: str, nodes: str, first: int, count: int, folder: Path) -> list[Path]:
    subprocess.run([sys.executable, "-B", str(SCENARIOS / generator), "--from", str(first), "--seeds", str(5 * count),
                    "--nodes", nodes, "--out", str(folder)], check=True, stdout=subprocess.DEVNULL)
    return [file for file in sorted(folder.glob("*.toml")) if 'do = "start"' in file.read_text()][:count]


def play(drill: str, file: Path) -> str:
    out, name = file.with_suffix(""), file.stem[0] + file.stem[-3:]
    subprocess.run([drill, str(file), "--simulated", "--out", str(out)], capture_output=True, check=False,
                   env=os.environ | {"RAYON_NUM_THREADS": "1"})
    for history in out.glob("history.jsonl*"):
        history.unlink()
    if not (out / "report.json").exists():
        return f"{name} unusable"
    report = json.loads((out / "report.json").read_text())
    waits = [report["shown_ms"], report.get("shown_ms_worst_cell") or report["shown_ms"], report["backlog_ms"]]
    seconds = " ".join(f"{(it['p99'] or 0) / 1000:.3g}" for it in waits)
    broken = "".join(promise[0] for promise, it in report["promises"].items() if it["broken"])
    return f"{name} {seconds} {report['never_shown']} {broken}".strip()


def main() -> None:
    drill, first, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        files = draw("sites.py", "200..700", first, count, Path(folder, "sites"))
        files += draw("fields.py", "80..300", first, count, Path(folder, "fields"))
        print("\n".join(pool.map(lambda file: play(drill, file), files)))


if __name__ == "__main__":
    main()
