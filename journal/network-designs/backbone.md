# What came of `backbone`

[The design](../../prototypes/meshlab/backbone/DESIGN.md) is one of [four](../network-designs.md). Its figures are simulated, and from [an earlier bench](bench.md) than the one that is kept.

## Results

Seeds from 9101, which nothing was tuned on: ten, or three for the large files. Figures are min / median / max, or a median.
"Kept" means every promise. `--vary` has five seeds, or two.

| scenario | kept | p99, ms | heal, s | backlog p99, s | air x | busiest channel x | top kB/s | `--vary`: kept; p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| blackout | 10/10 | 158 / 161 / 175 | 0.0 / 0.0 / 0.0 | 6.1 | 2.36 | - | 11 | 5/5; 136 / 167 / 174 |
| bridged | 10/10 | 91 / 152 / 737 | 1.6 / 2.0 / 2.7 | 2.3 | 1.80 | 4.7 | 117 | 5/5; 108 / 211 / 465 |
| camps | 10/10 | 88 / 97 / 182 | 1.2 / 1.8 / 2.3 | 2.2 | 1.74 | 4.5 | 110 | 5/5; 87 / 95 / 118 |
| catch-up | 3/3 | 231 / 233 / 395 | - | 11.0 | 4.25 | - | 9 | not run |
| channel | 10/10 | 373 / 839 / 1674 | 1.6 / 3.1 / 4.3 | 5.1 | 2.64 | 2.1 | 6 | 5/5; 423 / 555 / 1290 |
| deep-cell-heals | 10/10 | 223 / 488 / 1085 | 1.1 / 1.8 / 2.8 | 5.6 | 2.33 | 5.1 | 40 | 5/5; 444 / 475 / 994 |
| far-clinic | 9/10 | 258 / 456 / 7481 | 1.7 / 2.6 / 2.9 | 7.5 | 1.98 | 4.2 | 126 | 5/5; 291 / 546 / 2722 |
| harsh | 7/10 | 3122 / 4078 / 8426 | 7.8 / 9.9 / 13.7 | 23.4 | 4.39 | - | 11 | 2/5; 4093 / 4366 / 6467 |
| idle | 10/10 | - | 0.9 / 1.1 / 2.0 | - | - | - | 1 | 2/2; - |
| late | 3/3 | 202 / 228 / 237 | 3.4 / 5.7 / 6.0 | 7.7 | 2.63 | - | 19 | 2/2; 235 / 243 / 243 |
| long-split | 3/3 | 137 / 138 / 138 | 4.6 / 6.0 / 7.3 | 50.1 | 3.76 | - | 2 | not run |
| main | 3/3 | 169 / 172 / 174 | 0.0 / 0.0 / 0.1 | - | 1.92 | - | 29 | 2/2; 182 / 186 / 186 |
| main-failures | 3/3 | 184 / 185 / 188 | 0.0 / 0.0 / 0.1 | 4.3 | 1.97 | - | 29 | 2/2; 198 / 203 / 203 |
| near-pipe | 10/10 | 62 / 132 / 524 | 0.7 / 1.8 / 3.5 | 1.6 | 2.00 | 5.3 | 80 | 5/5; 63 / 267 / 441 |
| rush | 10/10 | 9880 / 12278 / 14143 | 0.0 / 0.0 / 0.1 | - | 1.85 | 1.7 | 6 | 5/5; 10119 / 12832 / 13800 |
| short-queues | 9/10 | 444 / 1606 / 15021 | 2.2 / 6.5 / 18.1 | 8.3 | 2.80 | 6.3 | 65 | 4/5; 1272 / 1627 / 2567 |
| sites | 10/10 | 387 / 437 / 461 | 1.3 / 2.4 / 4.0 | 10.9 | 1.97 | 4.5 | 42 | 1/5; 362 / 130000 / 146000 |
| slow | 3/3 | 567 / 843 / 844 | 2.3 / 2.6 / 4.5 | 8.3 | 2.46 | - | 14 | 2/2; 535 / 541 / 541 |
| slow-cell | 10/10 | 231 / 344 / 1205 | 0.0 / 0.0 / 1.0 | - | 2.24 | 3.4 | 28 | 5/5; 257 / 552 / 801 |
| slow-cell-heals | 10/10 | 337 / 1656 / 5192 | 1.5 / 2.6 / 9.1 | 7.2 | 2.63 | 6.1 | 40 | 5/5; 757 / 1850 / 6832 |
| smoke | 10/10 | 113 / 171 / 1311 | 0.6 / 0.9 / 2.0 | 1.6 | 4.09 | - | 8 | 5/5; 123 / 645 / 1019 |
| storm | 3/3 | 541 / 805 / 1914 | 2.9 / 3.8 / 4.8 | 6.0 | 2.90 | - | 21 | 2/2; 547 / 675 / 675 |

Idling cost 52 to 61 B/s a node on the first build, with the same heartbeat. `idle.toml`, which is mostly a partition, costs 120.

The two largest take nine minutes a run, and were run just before the last small change:

| | seed | kept | p50, p99 | heal | air x | top kB/s |
|---|--:|---|--:|--:|--:|--:|
| full (an earlier build) | 1 | yes | 77 ms, 302 ms | 7.2 s | 2.15 | 77 |
| full | 9001 | 0.3 s late | 78 ms, 464 ms | 10.3 s | 2.27 | 44 |
| city | 1 | **no: 323,469 never shown** | 267 ms, 94 s | 5.9 s | 2.84 | 886 |

| swarm, 3,000 seeds from 500000 | seeds | late | stuck | failed |
|---|--:|--:|--:|--:|
| all | 3,000 | 59 | 17 | 2.5% |
| a huge group | 43 | 11 | 10 | 49% |
| a large group | 95 | 14 | 1 | 16% |
| a shared channel | 525 | 25 | 5 | 5.7% |
| cuts | 833 | 21 | 5 | 3.1% |

## What each mechanism gains

`--set NAME=0` turns one off. Medians of five seeds, mostly on a build a few changes older. Under a factor of two in p99 may be noise.

| name | with | without |
|---|---|---|
| `places` | p99: near-pipe 114 ms, far-clinic 481 ms | 124 s and 167 s; no run kept |
| `windows` | rush 12.8 s at 1.9 x air; far-clinic 481 ms | 115 s at 22 x, no run kept; 3.8 s |
| `funnel` | slow-cell 355 ms, channel 4.2 x | 1,049 ms, 6.5 x |
| `riders` | deep-cell-heals 400 ms, channel 5.1 x | 1,032 ms, 6.2 x |
| `star` | the same | 1,240 ms, 5.6 x |
| `offers` | far-clinic 481 ms, heal 2.5 s | 856 ms, 3.3 s |
| `spares` | 40 s of main: 175 ms at 1.98 x (one seed) | 199 ms at 1.73 x |
| `gather` (batching in a busy cell) | a city of 2,000: 0.5 s (one seed) | 10.4 s. No change on small files |
| `walks` | far-clinic bridged, at 700 kbit/s: 364 ms, 6 of 6 kept | 8.2 s, 3 of 6 |
| `tear` | small swarm: 65 of 3,000 fail, median p99 1.1 s | 69, 1.4 s |
| `seniority` | far-clinic 481 ms | 432 ms: **no gain shown** |
| `rounds` | small swarm: 65 fail | 59: **no gain shown** |

`trunks` was not measured alone.

## What failed

| tried | what happened |
|---|---|
| Everyone pings and attaches at once | The slow cell jammed before any load, and split into 20 places: p99 95 s. Guests and staggering gave 0.3 s |
| Taking 2 to 5 s of standing queue for a new route | It blinded the flows: rush 13 s became 26 s, and short-queues collapsed. It is now 20 s |
| Detours along the tree after two timeouts | On harsh they swamped the root: heals of 14 to 28 s, and 10 s once they were rare |
| A base round trip for each size of datagram | It was learned inside a queue, and hid it |
| Catching up from a random returned member | harsh healed 2.5 s sooner, but channel's p99 went from 0.8 to 2.2 s |
| Every copy twice | main 181 to 173 ms, at 3.0 x air; harsh worse |
| Spares for sync of keys; backlog after keys; both ways at once | No gain |
| Calling an edge far on one slow ping | slow-cell 0.5 to 2.2 s |
| Making all of a slowish cell guests | slow-cell-heals 1.0 to 2.3 s |
| Finding a hidden pipe from who is behind a queue (two tries) | Too few samples in a jam. sites `--vary` stayed at 4 or 5 of 10 |
| A sync tree for each epoch | Removed members have old ledgers, so trees disagreed and messages were lost |
| Two trunks to a hub, not three | city's first 6 s: p99 6 to 9 s |
