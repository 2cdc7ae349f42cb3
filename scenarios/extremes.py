#!/usr/bin/env python3
"""Draws scenario files: networks at the corners that fields.py and sites.py seldom or never reach.

    extremes.py --from N --seeds COUNT --out DIR [--kind KIND]

radios   each node has a tight cap of its own, and 15 to 30% of all datagrams are lost
bridged  cells that are one subnet and have no labels, with thin uplinks among them
queues   every queue holds ten to thirty seconds
crowd    a group of 500, with dozens of its members behind one thin link

Without --kind, the seeds take those in turn. All else is drawn as in those two, and made as fair.
"""

import argparse
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from fields import Field, Nodes, Table
from sites import Operation

T = TypeVar("T")

LARGEST_GROUP = 500


class Corner(Field):
    """A field that has all of the `fixed` traits."""

    fixed: frozenset[str] = frozenset()

    def pick(self, options: dict[str, T]) -> T:
        return super().pick({name: options[name] for name in options if name in self.fixed} or options)


class Radios(Corner):
    fixed = frozenset({"loss-heavy"})

    def draw_flat(self) -> list[Nodes]:
        self.traits += ["flat", "node-caps"]
        self.cap(self.link, self.spread(48, 256))
        return self.blocks(max(2, self.count // 40), self.count)

    draw_channel = draw_sites = draw_cells = draw_flat


class Bridged(Corner):
    fixed = frozenset({"bridged", "thin-several", "thin-all"})
    draw_flat = draw_channel = draw_sites = Field.draw_cells


class Queues(Corner):
    fixed = frozenset({"queues-deep"})

    def draw_link(self) -> None:
        super().draw_link()
        self.queues = (10_000, 30_000)
        self.link["queue_ms"] = self.spread(*self.queues)


class Crowd(Corner, Operation):
    fixed = frozenset({"branches-1"})

    def add_cell(self, name: str, parent: str, size: int, is_thin: bool = False) -> str:
        """Of the branch, only the first link is built."""
        if is_thin and self.thin:
            return parent
        return super().add_cell(name, parent, self.rng.randint(24, 72) if is_thin else size, is_thin)

    def draw_groups(self) -> None:
        super().draw_groups()
        [link] = self.thin.values()
        members = link.near | self.some(link.far, LARGEST_GROUP - len(link.near))
        self.groups[0].update({"size": len(members), "from": members})

    def joins(self, start: float, end: float) -> list[Table]:
        """The group is full, so its keys are refreshed instead."""
        return [event | {"mix": {"refresh": 1}} for event in super().joins(start, end)]


KINDS: dict[str, Callable[[int], Field]] = {
    "radios": lambda seed: Radios(seed, 60, 200),
    "bridged": lambda seed: Bridged(seed, 80, 300),
    "queues": lambda seed: Queues(seed, 80, 300),
    "crowd": lambda seed: Crowd(seed, 510, 560),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--from", dest="first", type=int, default=0, metavar="N")
    parser.add_argument("--seeds", type=int, required=True, metavar="COUNT")
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--kind", choices=KINDS)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    for seed in range(args.first, args.first + args.seeds):
        kind = args.kind or list(KINDS)[seed % len(KINDS)]
        (args.out / f"{kind}-{seed}.toml").write_text(KINDS[kind](seed).text())


if __name__ == "__main__":
    main()
