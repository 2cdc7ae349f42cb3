# The two benches

The figures for `backbone`, `direct` and `hardened` are from an earlier bench, which was lost. [The present one](../../prototypes/meshlab/bench/README.md) was written anew from its callers. Medians of seeds 401 to 403, as *there → here*:

| scenario | direct: p99 | air | backbone: p99 | air |
|---|--:|--:|--:|--:|
| main | 161 → 156 | 1.73 → 1.71 | 172 → 166 | 1.92 → 1.93 |
| camps | 86 → 81 | 1.56 → 1.54 | 97 → 102 | 1.74 → 1.67 |
| sites | 341 → 333 | 1.76 → 1.76 | 437 → 401 | 1.97 → 1.94 |
| far-clinic | 1513 → 1461 | 1.94 → 1.94 | 456 → 274 | 1.98 → 2.00 |
| harsh | 2984 → 3312 | 3.64 → 3.60 | 4078 → 4282 | 4.39 → 4.25 |
| rush | 14122 → 14363 | 1.81 → 1.84 | 12278 → 10931 | 1.85 → 1.77 |

On all 20 scenarios that were compared, air is within 12%. The p99 is within a third in 24 of the 40 cases, and seeds often differ twofold. These are over a tenth outside the recorded range:

- Quicker here: direct on storm (990 → 506), short-queues (2366 → 1220), slow (1392 → 1027) and deep-cell-heals (363 → 232); backbone on slow (843 → 385), storm (805 → 517) and catch-up (233 → 189).
- Worse here: direct on channel (442 → 561), and it was late once in three on catch-up and on rush. hardened held 35 of the 40 fields from 770000, not 37. Two were stuck, and the median p99 was 2.8 s, not 2.0.
- `--vary` draws other networks. On eight of sites, direct's p99 reached 35 s, and backbone collapsed less often.

full and city were not run.
