#!/usr/bin/env python3
"""Runs the cases on real processes. Each must be right, but for those in open.txt, whose bugs must show."""

import argparse
import collections
import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
TESTS = HERE / "tests"
LONGEST_S = 1800
RUNS_OF_A_RACE = 10


def open_cases() -> dict[str, int]:
    """Each open case, and how many runs it has in which to show its bug."""
    rows = [line.split("#")[0].split() for line in (HERE / "open.txt").read_text().splitlines()]
    return {row[0]: RUNS_OF_A_RACE if "race" in row else 1 for row in rows if row}


def play(name: str, arguments: list[str]) -> tuple[str, str]:
    """The verdict, and what the case printed."""
    with subprocess.Popen(
        [sys.executable, "-B", str(TESTS / f"{name}.py"), *arguments],
        env=os.environ | {"PYTHONPATH": str(TESTS)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as case:
        try:
            output, _ = case.communicate(timeout=LONGEST_S)
        except subprocess.TimeoutExpired:
            return "unjudged", f"no answer in {LONGEST_S} s"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(case.pid, signal.SIGKILL)
    # Python exits with 1 too, if a case does not compile.
    if case.returncode == 1 and "WRONG: " in output:
        return "wrong", output
    return "unjudged" if case.returncode else "right", output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", help="only the cases whose names have one of these")
    parser.add_argument("--program", type=Path, default=Path("target/debug/tidewater"))
    parser.add_argument("--control", action="store_true", help="leave out each trigger: all must be right")
    # A case spends most of its time waiting.
    parser.add_argument("--jobs", type=int, default=4 * len(os.sched_getaffinity(0)))
    parser.add_argument("--verbose", action="store_true", help="print what every case says")
    args = parser.parse_args()
    names = sorted(f"{it.parent.name}/{it.stem}" for it in TESTS.glob("*/*.py") if it.parent.name != "harness")
    if unknown := open_cases().keys() - names:
        parser.error(f"open.txt lists cases that don't exist: {', '.join(sorted(unknown))}")
    names = [name for name in names if not args.parts or any(part in name for part in args.parts)]
    if not names:
        parser.error("no case has such a name")
    expected = {} if args.control else open_cases()

    def judge(name: str) -> str:
        began = time.monotonic()
        for _ in range(expected.get(name, 1)):
            verdict, output = play(name, [str(args.program.resolve())] + ["--control"] * args.control)
            if verdict == "wrong":
                break
        outcome = {("wrong", True): "open", ("right", False): "passed"}.get((verdict, name in expected), "failed")
        details = output if args.verbose or outcome == "failed" else ""
        print(f"{outcome:7} {time.monotonic() - began:4.0f} s  {name}: {verdict}\n{details}", end="", flush=True)
        return outcome

    with ThreadPoolExecutor(args.jobs) as pool:
        counts = collections.Counter(pool.map(judge, names))
    print(f"expected to fail: {counts['open']}")
    print(f"cases: {counts['passed']} passed, {counts['failed']} failed")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
