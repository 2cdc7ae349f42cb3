# The network layer

For a while two layers stood side by side behind [the seam](../crates/tidewater-wire/README.md). The one that this file calls the next [is today's](#the-change-of-default).
The one that it calls the present or default layer [has been deleted](#the-old-layer-is-deleted).

## The problem

In the present layer each node and group spends a shared channel for itself, and twelve notions of "congested" try to undo that.
Four designs were tried on a model without cryptography, and `trunked` was the best. Its parent, `hardened`, was ported into the core: that is where `next` began.

All figures are simulated, on seeds that nothing was tuned on. Each cell has the runs that held, those that left readings unshown, and the median run's p99.

| | present layer | the first port | `trunked`, on the model |
|---|---|---|---|
| 100 fields of 80 to 300 nodes, from 8810000 | 79; 15; 6.5 s | 79; 3; 3.4 s | 87; 1; 2.1 s |
| 12 fields of 400 to 800, from 9920000 | 6; 3; 10 s | 5; 5; 8.1 s | 8; 2; 1.9 s |

## How it has fared since

[The gap's trace](network-gap.md), [the map](network-map.md) and [the link](network-link.md) have each change, and what to do next. The same cells, at e528373a, on seeds that were then fresh and have since been tuned on.
The p99s are the range of three batches' medians.

| fields | default layer | next layer |
|---|---|---|
| 60 of 80 to 300 nodes, from 6600000 | 41; 6; 10 to 20 s | 47; 0; 3.3 to 6.8 s |
| the same with labels | 41; 7; 10 to 20 s | 50; 1; 3.3 to 5.1 s |
| 12 of 400 to 700 with labels, from 6700000 | 7; 3; 8.5 to 72 s | 11; 1; 0.7 to 16 s |

And at 2c9f3da2, on fresh seeds again, beside the default layer of 6ecd13d6:

| fields | default layer | next layer |
|---|---|---|
| 60 of 80 to 300 nodes, from 7710000 | 41; 10; 11.4 s | 51; 1; 4.3 s |
| 60 more with `labelled = true`, from 7720000 | 46; 7; 7.6 s | 56; 1; 2.0 s |
| 12 of 400 to 700, from 7730000 | 9; 0; 3.4 s | 9; 0; 0.8 s |

The next layer left readings unshown on 7710008 (9,462) and 7720036 (1,071), and broke `saved` with nothing unshown on 7710033 and 7730001. The default layer broke `agreement` on 7710008, since it ended in its jam with old rosters, and so does the release. The next layer's are not traced.
So it meets the first three conditions below, but that on large fields it only equals the default layer's unshown. It misses the other two: `main.toml` takes about 250 ms in the simulator against 197, and 33 tests are red.

## When the next layer takes over

When, on fresh small and large fields, it leaves fewer runs unshown than the present one, holds no fewer, has half its median p99, is no slower on `main.toml`,
and passes every test of behaviour. Then the present one is deleted.

## Why a feature

A switch at run time would need a trait over some 60 calls, and both wires in one program, for the sake of a layer that is to be deleted.
The feature swaps six modules by their paths, so the state is written once and the default program has none of the next layer.

Bringing it in first added one byte to the present layer's request for a survey. That alone turned three seeded tests red: `a_thin_link_with_a_queue_of_seconds_drains` (14 readings unshown),
`hundreds_behind_short_queues_are_shown_everything_half_a_minute_after_a_heal` (3 unshown) and a schism's test in `camps`. With the byte taken out they pass again, unchanged.
So those tests show that the present layer holds on their seeds, and not that it holds on their networks.

## The present layer on real processes

`main.toml` on 1,000 processes and 32 cores, run alternately. The second commit has the fix that stops jitter from passing for a router, and nothing else that bears on speed.
Every promise held in each run that ended. The baseline's first run did not end in 600 s, with all cores busy, and was not traced.

| seed | commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 913001 | 35454d65 | | | | | | | | 329 |
| | 31916b33 | 127 | 352 | 6,589 | 311 | 1.79 | 28.6 | 12.5 | 2 |
| 913002 | 35454d65 | 91 | 274 | 2,314 | 183 | 2.03 | 25.1 | 8.6 | 2 |
| | 31916b33 | 131 | 356 | 2,248 | 329 | 1.77 | 28.7 | 12.7 | 3 |
| 913003 | 35454d65 | 99 | 287 | 1,588 | 232 | 2.03 | 26.2 | 9.9 | 3 |
| | 31916b33 | 182 | 433 | 6,071 | 428 | 1.78 | 28.8 | 15.0 | 11 |

The runs of 57828c9a on seeds 914001 to 914003 (317, 375 and 365 ms, against the release's 1,511, 1,569 and 1,520) have the same p99 as 31916b33, so that one fix is all of the gain. They take about 2 MB more memory than either. That came with the log, the workbooks and the other new code, and is not traced.

## The change of default

The next layer became the default **before it had won.** It misses two of the conditions above.

- On 1,000 real processes it is slower in two runs of three, and one of those broke `convergence`. The simulator has it faster, at 169 ms against 197. The old layer had taken 317 to 375 ms on another day, so this host was slower, and its cores were full.
- Five tests of the old link, brought over from `net/tests`, fail on it, and are known issues there.

| seed | network layer | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 925001 | old | 205 | 520 | 7,960 | 534 | 1.79 | 31.2 | 16.3 | 29 |
| | new | 184 | **498** | 6,162 | 524 | 1.95 | 33.8 | 15.5 | 4 |
| 925002 | old | 166 | 451 | 2,455 | 467 | 1.79 | 31.4 | 15.0 | 2 |
| | new | 235 | **1,120** | 11,359 | 847 | 2.02 | 34.5 | 15.7 | 2 |
| 925003 | old | 206 | 483 | 9,711 | 501 | 1.77 | 31.6 | 15.9 | 3 |
| | new | 216 | **555** | 11,666 | 548 | 1.92 | 34.2 | 16.5 | 2 |

It was made the default all the same, because the old layer no longer passed either. With the new rules of membership, at 8f3f819f, 14 of 1,784 tests failed on it. Three of those were seeded jams that had taken another
course (`harsh` on seeds 3 and 4, and `short-air` on its first), as [they do at any change](#why-a-feature). Others were of bugs that only the next layer mends, one of them a leak. To keep it would have meant calling those known issues.
It is kept for comparison until both conditions are met.

The list of 33 red tests had been incomplete. The first whole run added 19, of which 12 were `harsh`. Those took longest, and their cause was not in the link, where it was sought: surveys on lossy air cut a flat mesh into dozens of places.

On fresh fields, with the range of three batches' median p99s:

| fields of 80 to 300 nodes | old layer, 53c7e4c7 | new layer, 3b55cea6 |
|---|---|---|
| 42 from 8210000 | 26; 6; 2.3 to 16.6 s | 34; 0; 1.6 to 3.8 s |
| 42 with `labelled = true`, from 8220000 | 25; 8; 4.4 to 23.4 s | 39; 0; 1.2 to 4.0 s |

## The old layer is deleted

9b8057a5 is the last commit that has it, behind the feature `old-mesh`. Of the conditions for that:

| condition | |
|---|---|
| Passes every test of behaviour | Met. [The six tests of jams](network-toll.md) are plain again, and those of subnets are ported |
| No slower on `main.toml` | [201 to 234 ms](real-processes.md) against 451 to 520. But the two were not run side by side, and most of the gain is in the store and the drill, where the old layer would have had it too |
| Half the median p99 on small fields | Met: 2.5 s against the release's 8.3 on the same 24 |
| Fewer unshown, and no fewer held, on small fields | Met on the 84 above. On those 24 both held 20, and left nothing unshown |
| The same on large fields | **Not shown.** [Six fresh ones](network-fields.md) left nothing unshown, but only two held, and the old layer was not run on them |

It went all the same. It had failed 14 tests since the new rules of membership, and each new frame had to be written for both.
