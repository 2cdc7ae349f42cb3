# What came of `trunked`

[The design](../../prototypes/meshlab/trunked/DESIGN.md) is one of [four](../network-designs.md). Its figures are simulated, on the bench that is kept.

## Why there is no gateway

The guess was that hardened is slow on thin links because many flows cross them. To test it, a copy of the bench let some traffic cross uplinks and pipes for nothing. This is hardened's p99 in seconds, on one seed:

| free | nothing | backlog | acks, hellos and the like | second copies | those three | everything |
|---|--:|--:|--:|--:|--:|--:|
| 19 fields with thin links (geometric mean) | 3.4 | 3.1 | 3.2 | 2.2 | 1.7 | 1.6 |
| far-clinic | 2.2 | 1.3 | 1.1 | 1.5 | 0.9 | 0.8 |
| valleys | 119 | 91 | 27 | 12 | 1.1 | 0.6 |
| delta | 54 | 42 | 5.4 | 21 | 1.3 | 0.6 |

So copies and small datagrams both matter, and priority matters least. A map cuts both without a new role. Backbone was twice as quick in 19 of 120 fields, but only three of those were cells with thin links. Three of its four largest wins had cuts.

## Results

Nothing was tuned on these seeds, but one run of town was late and led to a fix: whoever adds a newcomer now calls it. **100 fields from 880000:**

| | ok | late | stuck | p99: median | ninth of ten | geometric mean | air ÷ floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| trunked | 89 | 9 | 2 | 2.0 s | 11 s | 2.2 s | 2.58 |
| hardened | 83 | 14 | 3 | 2.9 s | 17 s | 3.1 s | 2.56 |
| backbone | 64 | 15 | 21 | 4.6 s | 135 s | 5.9 s | 4.13 |

Trunked is twice as quick as hardened in 25, and twice as slow in 5. All 24 routed fields held. Its 11 failures are on bridged cells and on sites, where places must be measured.

**Files, seeds from 951:** the runs that were ok; the median p99 in seconds (the worst cell's).

| | runs | trunked | hardened | backbone |
|---|--:|--:|--:|--:|
| valleys: 100 sites, in chains of five thin links | 6 | 6; 0.41 (0.70) | 0; 127 (148) | 0 of 4; 168 |
| delta: 100 sites, in a tree four deep | 6 | 6; 0.57 (2.2) | 1; 58 (94) | 0 of 4; 168 |
| valleys-cut: a chain is cut off for 20 s | 6 | **2**; 1.1 (**11**) | 0; 128 (147) | |
| delta-cut | 6 | **1**; 1.5 (**7.7**) | 0; 76 (107) | |
| far-clinic | 8 | 8; 0.91 | 8; 2.2 | 8; 0.25 |
| short-queues | 8 | 8; 0.71 | 5; 2.2 | 8; 0.80 |
| deep-cell-heals | 8 | 8; 0.39 | 8; 1.0 | 8; 0.30 |
| slow-cell | 8 | 8; 0.55 | 8; 0.69 | 8; 0.57 |
| slow-cell-heals | 8 | 8; 0.93 | 8; 1.2 | 8; 0.38 |
| main | 4 | 4; 0.160 | 4; 0.158 | |
| town: a fifth of city | 8 | 8; 0.21 (0.57) | 8; 0.60 (4.1) | |
| sites `--vary` | 16 | 13, **2 stuck**; 0.90 | 12, none stuck; 16 | |

The worst site's p99 was under 2 s in all six runs of valleys, and in three of delta. On twelve more files, of three seeds each, channel was slower (0.74 to 1.0 s),
rush was late twice and not once, and harsh took a sixth more air. city and full were not run.

**What each mechanism gains.** `--set NAME=0`, one fix earlier. Geometric means of p99 in seconds, on 120 fields of 80 to 220 nodes from 890000, and on eight 40 s runs of valleys and delta.
There hardened has 1.88 s, and fails in 15 fields to trunked's 14. Under 5% is noise.

| off | nothing | `maps` | `quiet` | `detours` | `trunks` | `cells` | `middling` | `growth` | `haste` | `slack` | `padding` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| fields | 1.63 | 1.64 | 1.61 | **1.98** | 1.68 | 1.67 | 1.67 | 1.66 | 1.66 | 1.66 | 1.63 |
| the worst of 100 sites | 1.4 | **47** | **6.8** | 1.4 | **3.1** | 1.3 | 1.4 | 2.3 | 1.7 | 1.4 | 1.4 |

So the map matters only where sites are many. `cells` gains 13% on routed fields with thin links, and `middling` 11% on bridged ones. Without `sieves` the median of sites `--vary` is 13 s.
Without `offers` the worst site after a cut takes 15 s, not 11. `haste`, `slack` and `padding` show no clear gain, and are the first to cut.

## What failed

| tried | result |
|---|---|
| Measuring all pairs at once, and drawing one map | The charts jammed the links, and delta never got a map |
| Hanging uncharted places on the senior | Its own link jammed: p99 33 s on one seed |
| Maps for groups of 4 to 14 | The cut scenarios' p99 rose from 2.1 to 5.5 s |
| Sending directly while a branch is cheap | No gain |
| Learning a thin link's byte time from late acks | It hid real queues: short-queues 0.9 to 5.8 s |
| Treating every measured place as shared air | sites 0.4 to 2.2 s |
| Offers in large places | The head's own cap was the limit: 0.7 to 8 s on one seed of sites `--vary` |
| Repeating what a later ack overtook; labels borrowed from other groups; roamers who drop their label | No clear gain |
