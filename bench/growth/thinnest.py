"""The thinnest link on which a split group heals in time. See journal/growth.md."""

import math
from concurrent.futures import ThreadPoolExecutor

from simulated import broken, simulate

SIZES = [10, 50, 200, 500]
LINKS_KBIT_S = [2000, 1000, 512, 256, 128, 64, 32, 16]
SEEDS = 3
# What the promise of convergence allows.
IN_TIME_S = 10
HEAL_AT_S = 15
# A heal that takes longer than this is "unsettled".
PATIENCE_S = 30
# Nodes outside the group, on each side, so that there is someone to invite.
OUTSIDERS = 3


def scenario(members, kbit_s):
    """A group is split in half, and each half makes three updates. Nobody chats."""
    half, middle, nodes = members // 2, members + OUTSIDERS, members + 2 * OUTSIDERS
    updates = "".join(
        f"""
[[event]]
at_s = 2
do = "updates"
group = "group"
count = 3
over_s = 6
by = "{side}"
"""
        for side in [f"0..{half}", f"{half}..{members}"]
    )
    return f"""name = "thinnest"
nodes = {nodes}
duration_s = {HEAL_AT_S + PATIENCE_S}

[link]
delay_ms = 20
loss = 0.05
node_kbit_s = {kbit_s}
mtu = 1200

[[groups]]
name = "group"
size = {members}
from = "0..{members}"

[load]
messages_per_node_per_min = 0
updates_per_group_per_hour = 0

[[event]]
at_s = 1
do = "partition"
sides = ["0..{half},{members}..{middle}", "{half}..{members},{middle}..{nodes}"]
{updates}
[[event]]
at_s = {HEAL_AT_S}
do = "heal"
"""


def heals(setup, members, kbit_s):
    """The slowest heal of the seeds in seconds, and the promises that they broke between them."""

    def run(seed):
        name = f"thinnest-{members}-{kbit_s}-{seed}"
        return simulate(setup, name, scenario(members, kbit_s), seed)

    with ThreadPoolExecutor(SEEDS) as pool:
        reports = list(pool.map(run, range(setup.seed, setup.seed + SEEDS)))
    settles_ms = [report["heals"][0]["settle_ms"] for report in reports]
    slowest_s = math.inf if None in settles_ms else max(settles_ms) / 1e3
    return slowest_s, sum(map(broken, reports))


def sweep(setup):
    """For each size, ever thinner links, down to the first on which a heal is late."""
    for members in SIZES:
        cells, all_broken = dict.fromkeys(LINKS_KBIT_S, ""), 0
        for kbit_s in LINKS_KBIT_S:
            slowest_s, newly_broken = heals(setup, members, kbit_s)
            cells[kbit_s] = "unsettled" if slowest_s == math.inf else slowest_s
            all_broken += newly_broken
            if slowest_s >= IN_TIME_S:
                break
        row = {f"{kbit_s} kbit/s": cell for kbit_s, cell in reversed(cells.items())}
        yield {"members": members, **row, "broken": all_broken}
