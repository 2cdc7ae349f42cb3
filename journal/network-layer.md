# The network layer

Two layers stand side by side behind [the seam](../docs/seam.md). The present one is the default. The next one is in
[`next`](../crates/tidewater-core/src/next), behind the core's feature `next-mesh`.

## The problem

In the present layer each node and group spends a shared channel for itself, and twelve notions of "congested" try to undo that.
Four designs were tried on a model without cryptography, and `trunked` was the best. Its parent, `hardened`, was ported into the core: that is where `next` began.

All figures are simulated, on seeds that nothing was tuned on. Each cell has the runs that held, those that left readings unshown, and the median run's p99.

| | present layer | the first port | `trunked`, on the model |
|---|---|---|---|
| 100 fields of 80 to 300 nodes, from 8810000 | 79; 15; 6.5 s | 79; 3; 3.4 s | 87; 1; 2.1 s |
| 12 fields of 400 to 800, from 9920000 | 6; 3; 10 s | 5; 5; 8.1 s | 8; 2; 1.9 s |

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
