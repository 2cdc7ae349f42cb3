# The toll, and silent ways

The third pass over [the link's](network-link.md) congestion control. [The protocol](../crates/tidewater-link/README.md#sending) has the rules.
All figures are simulated, one run for each seed. Any change gives a run another course, and has moved a p99 twofold, so only large differences mean much. All seeds were tuned on, but for 881.

## The problem

Six tests of jams had become known issues. `--tables` showed three causes.

| seen | cause |
|---|---|
| `short-air` on seed 3: one cell was offered 110 to 156% of its time for 50 s, and half of that was acks and probes | The brake followed the queue's length, and a short queue is short at any load |
| `slow-cell`, with no fault: knocks alone were offered 100% of the cell for 8 s | One burst made a partner miss four tries in 275 ms. Each such node mustered, with up to 900 soundings, which silenced more |
| A subnet that falls silent was sent twice the usual | Each peer there was tried for itself |

## What was built, and what each part gained

*Thin* is 24 members on one channel of 256 kbit/s, with 50 messages and 4 updates in a split of 10 s, and a queue of 0.5 or 2 s. *The pipe* is the test of that name in `net/tests/jams.rs`, whose limit is 110%.

| part | by itself |
|---|---|
| Nobody is silent for 0.7 s, unless others on the way answer on time | `slow-cell`, two seeds: 9.3 s without, 3.5 with. A doubling of the gaps between probes was switched with it. Alone that gained nothing, and is gone |
| The toll | Thin agreed in 23 s without, and 16 with. That switch also held the window at six. `rush`: 17.0 s without, 17.7 with |
| Hellos about keys are a class of their own, which yields to any queue | `short-air` on seed 3: a p99 of 24 to 26 s became 11, and its heal 14 s became 7.6 |
| A rest ends at a prompt ack, and a queue under 0.3 s that drops nothing raises no toll | Nine small fields: 5.8 to 3.1 s. Not measured apart |
| The toll stands for 8 s without acks, not 4 | The pipe, with a short queue: about 107% became 80 |
| No relay is sought, and little forwarded, across a way that is full | The pipe: 213 and 260% became 100 and 118 |
| The window shrinks to one datagram | Not alone. With a quicker toll, a queue that swung up to 8 s stayed under 0.5 |
| A silent way is tried, and not each peer | Only the tests of subnets show a gain. Nine fields had 4.9 s without it and 5.8 with, which is within the noise |
| A rank waits at least two round trips a step | Thin, at three round trips: 11.6 to 11.5 s, and 14.1 to 11.6. One run had made 12 rival commits. It was then capped at the last turn of 4.3 s, which it had overrun on slow links, and not measured again |

Two faults came out on the way. A frame that was replaced before each timeout never counted as missed. And a piece that always followed a long datagram into a short queue was given up.

## Where it stands

Seconds, as p99 / slowest heal. The mesh changed too between the columns, and the seeds differ. **Of these targets only one p99 is met.**

| | 90f86c92, seeds 1 and 2 | after, seed 881 | target |
|---|---|---|---|
| `slow-cell` | 11.3; 12.0 | 2.2. On seeds 1 to 3: 2.2, 11.4 and 8.1 | 0.6 |
| `slow-cell-heals` | 1.6 / 3.6; 5.1 / 8.3 | 4.5 / 6.1 | 1.5 / 3 |
| `short-queues` | not run | 14.9 / 11.6, which misses the ten seconds | 2 / 5 |
| `near-pipe` | 0.12 / 3.8 | 0.13 / 4.5 | 0.4 / 4 |
| `channel` | 1.5 / 5.5 | 2.0 / 5.2 | 0.6 / 3 |
| `rush` | 14.4 | **19.9,** and 17.7 on seed 1 | 16 |
| `short-air`, seed 3 | over 40 / 25 | 21 / 11.7. Seeds 1 and 2: 11 / 9.8 and 9.6 / 11.6 | |
| thin, to agree | 19 to 32 | about 10, and two runs of four were late | 10 |

On 24 fields of 40 to 110 nodes from 4000, a late draft had a mean p99 of 2.6 s against 2.3 before, and left nothing unshown, where one run had. The two worst went from 102 and 144 s to 30 and 57.
One with a short queue, long texts and a cut went from 5.6 to 43. **So the toll ends the worst jams, and costs a rush a quarter.**

## What failed

| tried | result |
|---|---|
| A toll that doubles each half second behind any queue | It reached 4 s in two, on a cell that was 57% used. Relays waited 9 s |
| Any standing queue raises it | 24 fields: 2.3 to 3.1 s. A queue that drops nothing wastes no air, and a rest does |
| Braking commits and requests for keys as much as the rest | Thin: 21 to 26 s. That work is fixed, so it only came later, and rivals committed meanwhile |
| Taking a level, lossy delay for the route after 12 s, not 60 | The pipe: 415% |
| Doubting for longer a delay that has moved | `rush` the same, and fields worse |
| Counting all losses beyond chance at once | Six misses gave a young node a toll of 0.66 |
| Asking after a hello about keys no sooner than 250 ms | No clear gain, and three seeded tests failed |
| Easing behind a queue that is much shorter than it has been | Eleven runs: 4.1 to 3.2 s, but a rush on a queue of 20 ms offered 2.2 times the channel. By the node's own acks alone: 3.7 s, and a deep queue stood. That one is on the branch `toll-tried` |
| Yielding to keys for 1.2 s, not 3 | Fifteen runs: 3.9 to 3.8 s, and `short-air` healed in 9.7 s for 11.0. It was not run on `harsh`, so it is on that branch too, at 1.5 s |

## What could go

With one thing off at a time, on fifteen runs of fields, thin channels and slow cells:

| off | p99, s | runs that broke a promise |
|---|--:|--:|
| nothing | 3.9 | 2 |
| the hush, and the brake after a start | 4.2 | 6 |
| hints of queues, and the brake for all ways abroad | 4.7 | 1 |
| credit and the allowance for probes | 3.9 | 2 |

The link's own tests pass without credit too. It stays until that has been tried on a large split, which those runs lack. Only the gauge of overflow is gone, so the layer has grown.

## Next

1. Acks take as much of a Wi-Fi cell as the copies do. In a jam one should serve several.
2. A relay's toll outlasts its jam, so messages wait for seconds on a cell that is two thirds used.
3. Under much jitter the pace falls to a twentieth, and a sender of 50 messages a second is turned away on 23 of 60 seeds. That was 28.
