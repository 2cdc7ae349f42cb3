# What came of `hardened`

[The prototype](../../prototypes/meshlab/hardened/src) is one of [four](../network-designs.md). Its figures are simulated, and from [an earlier bench](bench.md) than the one that is kept. [`trunked`](trunked.md#results) has later ones for it.

This is the last round of work on its guarantee. **The goal is not met.** Failures where the network has room fell from 25 to 14 in 6,600 fresh seeds. Those with an overloaded channel rose from 40 to 48, which may be noise. The total hardly moved.

"Before" is the build that this work began with. It had already ended most stuck runs: it sends a lost disk's leaf back, withdraws stale answers, and probes a live peer for free.

## Causes and fixes

Each cause was seen in a trace. `--set NAME=0` switches a fix off. The last column is over 3,000 small seeds: runs that took over 3 s to agree / late / stuck. With everything on it is **143 / 18 / 2**. No single difference there is beyond noise.

| cause | rule | switch | when off |
|---|---|---|---|
| A wiped node's successor in the ring can't hear it | Whoever greets a node regularly is its *ward*, on disk. A ward who stops is called. A node with an empty disk calls everyone | `wards` | 156 / 18 / 4 |
| A pull was given up while its answer was coming, or waited on the dead | Any piece keeps it alive. It is dropped early only for another peer who is heard | `live` | 164 / 23 / 2 |
| At a chain's end, receipts were asked of those out of reach | A lonely node asks the unheard by tunnel. Answers return along it | `round` | 145 / 17 / 3 |
| A dead partner held its seat for seconds | The next stands in at once, in groups of up to 32 | `standins` | 159 / 16 / 3 |
| Keys waited behind needless leaves | Those go as backlog | `extras` | 147 / 16 / 2 |
| A pull ended without the key | Ask again after news. Commit after a refusal | `refused` | 149 / 19 / 2 |
| A late answer's news was not spread | Spread it | `belated` | witness-is-merely-slow: 1 of 20 ok without, 16 with (tuning seeds) |
| An outpost greeted everyone after an amnesty | A lonely node's partners must answer first | `heard` | not measured |
| Frames for the silent starved knocks | A lone node's calls have their own allowance | `callpay` | not measured |
| Backlog went by tunnel needlessly | Neighbours get a head start | `last` | not measured |
| Datagrams over the MTU stalled answers | Tries back off | `mtu` | not measured |
| An outpost waited for a survey | An unreached node walks early | `early` | no clear gain |

## Seeds not tuned on

Swarms start at seed 500,000, and files at 101. Pairs are late / stuck.

| test | runs | before | after |
|---|--:|--:|--:|
| up to 24 members | 6000 | 42 / 3 | 35 / 5 |
| 25 to 60 | 600 | 17 / 3 | 20 / 2 |
| ... of those two, with room (`chan` under 1) | | 23 / 2 | 12 / 2 |
| 61 to 500 | 50 | 7 / 1 | 6 / 0 |
| all regressions | 295 | 5 / 1 | 4 / 0 |
| witness-is-merely-slow | 20 | 18 / 0 | 6 / 0 |
| never-saved-at-the-end-of-a-chain | 20 | 8 / 0 | 6 / 0 |
| relay-finds-a-wiped-outpost | 20 | 0 / 1 | 0 / 0 |
| one-link-into-a-large-group | 20 | 0 / 0 | 0 / 0 |

| scenario | ok before | ok after | p99 before | p99 after |
|---|--:|--:|--:|--:|
| storm | 3 of 3 | 3 | 824 | 794 |
| harsh | 3 of 6 | 4 | 4200 | 4687 |
| channel | 6 of 6 | 6 | 562 | 676 |
| far-clinic | 6 of 6 | 6 | 2537 | 2731 |
| short-queues | 5 of 6 | 5 | 3392 | 3262 |
| fields (own seeds) | 38 of 40 | 37 | 2745 | 2771 |

Times are geometric means, in ms. far-clinic was slower in nearly every comparison, so take 5 to 10% as a real cost. long-split held on both seeds that were run.

## What failed

| tried | result |
|---|---|
| In a split, everyone calls everyone, ten a second | one-pair: 6 of 8 ok, none stuck. But far-clinic broke 6 of 6, and its p99 rose from 2.5 to 12.8 s. Deleted |
| The same, only at silent places | one-pair stuck, and far-clinic still broken |
| Stand-ins in groups of any size | short-queues' p99 rose from 1.4 to 2.4 s |
| Ignoring pauses under 200 ms | Small groups agreed sooner, but far-clinic seemed slower |
| A hello after every commit in small groups | No gain |

## What is left

- **one-pair is stuck.** Finding it takes probes that grow with pairs.
- Two runs with room are stuck, and were not before. In swarm:505735, a lossy star, a wiped node lacks its backlog. In swarm:501662 a former member never learns of its removal. Neither was traced.
- An outpost that is wiped before it has found any neighbour has no keeper. Nobody finds it.
- A removed member's late commit can probably still break the ten seconds (swarm:2429, an earlier build).
- Most failures now have an overloaded channel.
- This adds twelve switches and deletes nothing. `extras`, `early` and `standins` are the first to cut.
