# What a recovery waits for

**The problem.** About 4% of drawn fields end with readings unshown, and others take 20 to 50 s to recover from one event. The guess was that catching up asks for more when the air is full.

**It does, but asking less gains nothing that shows.** Of 17 changes to fetching, none moves the waits of bad fields by more than about 5%. K1 stands. Only the growing page was merged. All figures are simulated.

## Where slow readings wait

Readings of over 3 s were drawn by their length, and followed back hop by hop. These are the slowest of 91 fields of 80..300 nodes, from 27011100, 27011300 and 63000000, at 39402906, before inquiries were the default.

| field | p99, s | unshown | until sealed, % | a late push | fetching and the rest |
|---|--:|--:|--:|--:|--:|
| 27011128 | 109 | 2,418 | 42 | 29 | 29 |
| 27011114 | 107 | 105 | 41 | 21 | 38 |
| 27011122 | 61 | 0 | 11 | 44 | 45 |
| 27011306 | 56 | 59 | 4 | 26 | 70 |
| 27011120 | 27 | 0 | 36 | 11 | 53 |
| 63000017 | 19 | 0 | 71 | 20 | 9 |
| 27011111 | 16 | 0 | 76 | 12 | 12 |
| 63000006 | 12 | 0 | 19 | 7 | 74, of which 30 yield to keys |

In the drain of 91000020 (80..200), the air stays full for a minute after the load has ended:

- A node lacks about 100 messages, and gets one batch of 8 every nine seconds. Its next in the ring shares its relay, and so probably lacks the same.
- Each batch costs about ten other frames: hellos, tips, listings and requests. Half of all searches are of peers who have said that they hold no more.
- **A small frame takes 0.2 s in the median, and 4 to 18 s at the ninth of ten.** A pull is six to eight of those in a row.
- A head who holds nearly all serves about ten messages a second. The link's rests give it hardly more air than a node that has only hellos to say.

## Screening

262 runs on 18 bad fields drew each setting by lot, and its effect was fitted by least squares. *Late* is the sum of all waits of over 3 s. A figure is a change in %, with a standard error of 2 to 4.

| change | late | backlog's p99 | agreement |
|---|--:|--:|--:|
| After trouble, peers who hold no more are searched once in 8 s | -1 | +1 | +6 |
| Whoever is about to fetch answers a hello only afterwards | +3 | -1 | +1 |
| No hello after a pull, behind a queue | +2 | +1 | +1 |
| Messages never yield to keys; only long answers do | -4; -4 | -3; -2 | +5; +2 |
| Requests and answers go as live; as rumours; answers stay requests | +2; +3; +3 | 0; +1; 0 | -2; -8; +6 |
| Long answers go in that class too | 0 | +4 | 0 |
| Tips gather for up to 4 s | -3 | +1 | -4 |
| No tip of what the peer has named or fetched | -3 | 0 | +3 |
| No tip to the next in the ring | +1 | 0 | -1 |
| A request by name passes a listing | +1 | -1 | 0 |
| Pages of 7 kB behind a queue | +1 | -1 | +1 |
| An answer has 24 s before another holder is asked | +1 | +2 | +4 |
| A peer who holds fewer is searched at once | 0 | -3 | +6 |
| No wait for pushes that still flow | **+6** | +2 | +5 |
| The round after a fetch comes in 12 s, for 4 | -3 | -1 | -4 |
| No search for twins | 0 | 0 | +4 |

Two bundles of these took the fields with readings unshown from 3 to 2 and to 1, among the worst 12, in one run each. The screening shows no such effect, so that was probably chance.
The first bundle cut the listings after a calm heal from 1,638 to 258, and no wait was shorter.

Two larger changes were tried on five jammed fields, one run each:

| | |
|---|---|
| While a node has to fetch or serve, it names all that it is pushed along the heap, as Plumtree does | Three times the tips, and no fewer unshown. On the worst 12 the p99 went from 26 to 28 s |
| Pushes that have waited 3 s are dropped, and left to batches | Up to four times as many unshown. A batch is cheaper than its pushes, but finding it is not |

One pull for a whole node was not built: it would put more of those slow frames in a row. Nor was a pull of one round trip, which needs a new request.

## Pages that grow

The link rested for a round trip after each page of 32 kB. Now a holder doubles the page, up to 128 kB, while the asker comes back within a second. Three new seeds, from 63500001, with 5% loss:

| the last message is shown after, s | before | after |
|---|---|---|
| 8,000 missed, at 2 Mbit/s | 16.7, 18.4, 17.9 | 13.9, 14.4, 14.4 |
| 500 missed, at 128 kbit/s | 14.7, 15.5, 15.0 | 14.7, 15.3, 15.0 |

Sizing the page by the link's estimate of its rate gave 11.7 s on the tuning seed, for 17.7. But that estimate begins at 2 Mbit/s, and at 128 kbit/s the median wait rose from 6.8 to 9.0 s. Each new holder still begins at 32 kB.

## A heal in a group of 480

After a split of 35 s on idle radios, the backlog takes 5 s in the median, where one copy needs 0.2. It goes down five levels of the heap, and:

| | |
|---|---|
| 0.5 s at each level | A bug. `Gossip::on_backlog` is called for each neighbour, so only the first hears at once |
| 1.4 s once | The head with more messages waits until the other has fetched |
| 0.6 s at each level | A listing, and then four children share their parent's radio |

[recovery-heal.patch](recovery-heal.patch) removes the first two, in six lines. With it and the pages, on three new seeds, the median went from 5.6, 4.9 and 6.3 s to 4.2, 4.2 and 5.4, and the p99 from 7.5, 6.8 and 9.8 to 6.6, 6.7 and 8.2.
On 40 new fields of 80..200, from 63500000, 34 held either way, 63500028 left 22,000 readings unshown either way, and the p99's geometric mean went from 1.81 to 1.84 s.
In that collapse one node also stayed too busy to take a message, only with the patch and the pages.

**It is not merged,** since it changes the course of every jam, and only ten tests of `jams::` and none of `regressions::` were run with it. Those ten passed, as did 171 others of the network. It applies to the commit that added this page.

[recovery-trials.patch](recovery-trials.patch) applies to 39402906. It has every setting above as `TW_X=name=value`, the scenarios, and the scripts that follow readings and screen. It is not for merging.
