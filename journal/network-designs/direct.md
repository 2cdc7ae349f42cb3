# What came of `direct`

[The design](../../prototypes/meshlab/direct/DESIGN.md) is one of [four](../network-designs.md). Its figures are simulated, and from [an earlier bench](bench.md) than the one that is kept.

## Results

Seeds 401 to 403, run once, after the last change. Cells are min / median / max. Times are in ms.

| scenario | all promises | p99 | slowest heal | air ÷ floor | busiest node, kB/s |
|---|---|--:|--:|--:|--:|
| blackout | 3 of 3 | 151 / 155 / 161 | – | 2.29 | 11 |
| bridged | 3 of 3 | 122 / 137 / 152 | 624 / 940 / 1075 | 1.51 | 253 |
| camps | 3 of 3 | 84 / 86 / 88 | 780 / 945 / 983 | 1.56 | 84 |
| catch-up | 3 of 3 | 193 / 195 / 205 | – | 3.86 | 35 |
| channel | 3 of 3 | 433 / 442 / 496 | 1039 / 1987 / 4961 | 2.37 | 5 |
| deep-cell-heals | 3 of 3 | 288 / 363 / 467 | 837 / 1715 / 2670 | 2.40 | 27 |
| far-clinic | **2 of 3** | 1485 / 1513 / 1802 | 3622 / 7010 / 11017 | 1.94 | 101 |
| harsh | **2 of 3** | 2752 / 2984 / 3191 | 5374 / 5946 / 10763 | 3.64 | 9 |
| idle | 3 of 3 | – | 873 / 1018 / 1273 | – | 1 |
| late | 3 of 3 | 267 / 280 / 767 | 3899 / 3957 / 4389 | 2.38 | 17 |
| long-split | 3 of 3 | 139 / 140 / 141 | 2390 / 3462 / 3705 | 8.05 | 3 |
| main | 3 of 3 | 159 / 161 / 163 | 0 / 0 / 166 | 1.73 | 24 |
| main-failures | 3 of 3 | 169 / 172 / 175 | 0 / 0 / 451 | 1.73 | 25 |
| near-pipe | 3 of 3 | 120 / 131 / 332 | 614 / 1113 / 1693 | 2.00 | 75 |
| rush | 3 of 3 | 13797 / 14122 / 15139 | – | 1.81 | 5 |
| short-queues | **2 of 3** | 2026 / 2366 / 4680 | 5824 / 8606 / 16314 | 2.98 | 47 |
| sites | 3 of 3 | 330 / 341 / 374 | 1220 / 1835 / 2352 | 1.76 | 36 |
| slow | 3 of 3 | 1336 / 1392 / 1765 | 3500 / 3723 / 3866 | 2.23 | 14 |
| slow-cell | 3 of 3 | 343 / 590 / 1418 | – | 2.64 | 33 |
| slow-cell-heals | 3 of 3 | 876 / 1029 / 2758 | 1802 / 2683 / 3415 | 3.15 | 29 |
| smoke | 3 of 3 | 110 / 131 / 206 | 476 / 520 / 635 | 3.47 | 6 |
| storm | 3 of 3 | 913 / 990 / 1532 | 2888 / 3305 / 3439 | 2.74 | 23 |

On idle a node sends 150 B/s, over a run that is mostly a partition. On near-pipe the pipe carries 6.2 times its floor, and on sites 3.4.

**Three seeds flatter.** The build before differs only in the survey's pace. On seeds 301 to 303 it was late on harsh 3 of 3 (that pace was the cause), on short-queues 2 of 3 (p99 up to 24 s), and on slow-cell once (44 s). long-split was stuck once, with 13 readings unshown. Only harsh was looked into.

With 12,000 nodes: seed 201 only, two changes of the survey's pace earlier. city was late in all three runs made of it, by 0.6 to 2.7 s, in one to three of its 3,000 groups.

| scenario | all promises | p99 | slowest heal | air ÷ floor | busiest node, kB/s |
|---|---|--:|--:|--:|--:|
| city | **0 of 1** | 559 | 12694 | 1.48 | 58 |
| full | 1 of 1 | 220 | 2693 | 1.90 | 90 |

With `--vary`. Earlier builds got stuck on sites with seeds 201 and 203, since the survey was too slow; a later one still had a p99 of 46 s on 201.

| scenario | all promises | p99 | slowest heal |
|---|---|--:|--:|
| blackout | 3 of 3 | 114 / 124 / 167 | – |
| bridged | 3 of 3 | 924 / 1506 / 2321 | 2067 / 3022 / 4222 |
| camps | 3 of 3 | 80 / 83 / 99 | 719 / 858 / 1139 |
| channel | 3 of 3 | 468 / 479 / 689 | 1469 / 1567 / 2946 |
| deep-cell-heals | 3 of 3 | 329 / 615 / 722 | 770 / 1016 / 1368 |
| far-clinic | 3 of 3 | 601 / 1555 / 1846 | 4916 / 5989 / 7271 |
| harsh | 3 of 3 | 2193 / 2213 / 2928 | 4790 / 5849 / 5872 |
| near-pipe | 3 of 3 | 103 / 119 / 276 | 645 / 1161 / 1685 |
| rush | **2 of 3** | 13273 / 14553 / 14600 | – |
| short-queues | 3 of 3 | 1283 / 1439 / 3822 | 3784 / 4212 / 7086 |
| sites | 3 of 3 | 269 / 289 / 560 | 1276 / 1779 / 2146 |
| slow-cell | 3 of 3 | 367 / 522 / 2261 | – |
| slow-cell-heals | 3 of 3 | 1048 / 1474 / 2112 | 1898 / 2409 / 4225 |
| smoke | 3 of 3 | 110 / 158 / 185 | 388 / 614 / 727 |

The product's `scenarios/jams/`, four of which it was tuned on with other seeds:

| scenario | all promises | p99 | slowest heal |
|---|---|--:|--:|
| crowded-clinic | **0 of 3** | 11398 / 16823 / 17597 | 16101 / never / never |
| jammer | 3 of 3 | 226 / 235 / 808 | – |
| one-pair | **0 of 3, stuck** | – | never / never / never |
| short-air | 3 of 3 | 2129 / 2911 / 3345 | 3264 / 3495 / 9494 |
| short-queue-is-taken-for-distance | **0 of 3, stuck** | 91614 / 97242 / 98521 | never / never / never |
| small-clinic | 3 of 3 | 279 / 844 / 6862 | – |
| small-clinic-heals | **2 of 3** | 111 / 451 / 4235 | 3753 / 4588 / 9973 |
| small-pipe | 3 of 3 | 65 / 67 / 2207 | 1148 / 2088 / 2179 |

| swarm | seeds | late | stuck |
|---|--:|--:|--:|
| up to 24 members, from seed 900,000 | 6000 | 0.5% | 0.2% |
| 25 to 60, from 900,000 | 400 | 7.0% | 1.0% |
| 61 to 500, from 700,000, one build earlier | 80 | 7.5% | 7.5% |

### What each mechanism gains

`--set NAME=0`, two changes of the survey's pace before the last build. Geometric means of seeds 201 to 203; † is one seed of a 30 s run (in the prototype's `scenarios/`). Runs differ twofold, so small gains prove nothing.

| off | p99 in s, on → off |
|---|---|
| surveys | near-pipe 0.13 → 93, promises broken 3 of 3 |
| credit | far-clinic 0.96 → 4.96; short-queues 1.7 → 2.6 |
| amnesty | split† 0.26 → 1.19 |
| rests | short-queues 1.7 → 4.6; channel 0.56 → 0.82; far-clinic 0.96 → 1.10 |
| steady | far-clinic 0.96 → 2.47; slow-cell 0.52 → 1.36; camps 0.08 → 0.15 |
| nudges | short-queues 1.7 → 3.8; channel 0.56 → 0.61 |
| outsourcing | slow-cell 0.52 → 0.98; deep-cell-heals 0.34 → 0.47 |
| scouts | split† 0.26 → 0.47 |
| batches | rush 14 → 20, late 2 of 3 |
| envoys | far-clinic 0.96 → 1.26; its heal 4.9 → 7.7 |
| heap | far-clinic 0.96 → 1.18; channel 0.56 → 0.69 |
| tunnels | stuck in 3,000 small seeds: 7 → 15 |
| twins | main30† 0.159 → 0.170; but harsh 3.2 → **2.8** |
| detours | sites 0.34 → 0.33: **no gain shown** |

## What failed

One to six seeds each, often among other changes.

| tried | result |
|---|---|
| A fixed number of tries for each copy, and rumour-mongering | 6 of 21 scenarios stuck. Hellos were 45% of a slow cell's datagrams |
| Each node measures, and announces its own label | Dozens invent labels at once. near-pipe's pipe was offered 1.6 to 4 times its capacity |
| Heads that re-measure for ever and evict single members | 97 claims in one run of short-queues |
| Unpadded surveys | Pipes with little or no extra delay are not found: p99 93 to 141 s |
| Surveys padded to 560 bytes, or three at once | slow-cell collapses |
| Merge commits by lot alone | 42 to 65 commits at short-queues' heal |
| Taking steady long trips for a longer way | It adopts real queues: short-queues' p99 17 s |
| A breaker on loss alone | Failures in 3,000 swarm seeds rose from 48 to 104–328. It cured nothing |
| Sending copies to silent readers | They filled the steady relay's window |
