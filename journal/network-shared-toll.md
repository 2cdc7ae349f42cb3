# Air that stays just full, and a shared toll

**Not merged.** [The patch](shared-toll.patch) mends two of the four worst fields, and turns two fault tests red.
All figures are simulated, one run for each seed. Any change moves a run by chance, so only large differences count. The named fields were tuned on.

## What fills the air

Meters logged each request, each answer and how much of it was new, and what each node believed at each ack.

**Three of the fields do drain.** With `drain_s = 660`, 74000106, 61090217 and 74000120 show everything. The slowest live readings take 208, 272 and 159 s. In their last minute the air is offered about what it carries, so it is no collapse.

The last minute of 74000106:

| frames | said | kB | of use |
|---|--:|--:|---|
| answers of messages | 2,316 | 4,462 | 85% of their messages were new. Over half of the answers to a pull had none |
| answers of shelves | 7,691 | 3,910 | Seven in ten requests of a pull went to a peer who held fewer messages than the asker |
| requests for shelves | 7,984 | 326 | 1,696 came twice, since the first answer still waited in its sender's line |
| pushes of messages | 10,642 | 1,496 | A quarter had been fetched meanwhile |
| requests for messages | 1,470 | 1,068 | |
| hellos and tips | 8,398 | 1,473 | |

Acks take another fifth of the air's time.

**The loop is in the toll.** A quarter of first tries fail there by chance. A node learns that only from prompt acks, and a short queue always stands, so most believe 5 to 15% and take the rest for overflow.
Whether that raises a toll depends on small differences, such as a least trip of 5 ms or of 10. So in one cell, neighbours have tolls of 0 and of 1.7.
Those with the toll send one request or answer in 4 s: at a quarter of all nodes the median one waits over 7 s, and at half under 0.08 s. They fall behind, so the others list their shelves, time out and ask again.
That takes the air which the braked have left, and keeps the queue standing.

61090217 has the same split: 48% of first tries fail by chance, and its braked nodes believe 11 to 19%. But most of its traffic is of use. Its air is full from the moment that 28% is lost, two minutes before the restart, whose handshakes and hellos then take 20 s of it.

8420003 is another jam, and a true collapse: its air is offered 1.3 times what it carries. The median node takes 0.99 s for the route, where the lowest tenth have 0.35, so it has no toll. Ledger pages and their repeats are 26% of the busiest cell's bytes, and over half of the pages' bytes change nothing. No rule here was aimed at it.

## What each rule gained

Unshown readings on 74000106 with seeds 1 to 3, and on 61090217 with seeds 1 and 2. Each rule is alone.

| rule | 74000106 | 61090217 |
|---|---|---|
| none | 2,348; 5,261; 888 | 4,652; 5,547 |
| Behind a queue, a peer with fewer messages is left for up to a minute | 3,007; 25; 286 | 5,382; 5,224 |
| A toll moves down towards each neighbour's | 0; 6,912; 9,431 | 2,399; 2,620 |
| It moves both ways, faster | 0; 0; 0 | 1,807; 1,771 |
| **The same, only for a toll over 0.3 that a bit in the hints tells of, and only while the node's own acks meet a queue** | 0; 0; 0 | 1,889; 2,888 |

Without the bit, a neighbour's queue passed for its toll. `harsh` has hardly any toll, and two of six seeds went red by that. With it the twelve that were run pass.
Three rules were run once, on 74000106's own seed, which has 10,015: `Busy` from whoever's line has stood for 2 s left 3,551, longer waits for answers 7,924, and answers as backlog 11,979.

The patch has the last rule of the table, and the first of the next section:

| | before | with the patch |
|---|--:|--:|
| 74000106: unshown; p99 | 10,015; 154 s | 0; 95 s |
| 74000120 | 29; 99 s | 0; 56 s |
| 61090217 | 6,606; 145 s | 4,407; 112 s |
| 30 fresh fields from 76000000: held; unshown; geometric mean of the p99 | 25; 0; 2.8 s | 25; 0; 2.8 s |

Seventeen of those ran exactly as before. The p99 of 76000024 went from 92 s to 46, and that of 76000023 from 7 to 17. The shared toll alone, on 40: 36 held for 35, with 2.3 s for both. **So fresh fields show no gain,** and none of them leaves anything unshown.
The runs of `main.toml` and 8420003 with the patch did not finish.

## A longer route

A shared toll also spreads a false one. On 16 other seeds of the swarm's 148, whose route grows as losses begin, the mean p99 went from 34 s to 42, and the test of 148 went red.
Its last readers have taken the longer route for a link of 20 kbit/s, so that their own bytes explain the delay. Only a steep toll undoes that, and among 50 people losses can hardly make it steep.

| rule | result |
|---|---|
| Among dozens, own bytes explain no delay under a toll over 0.3. It is in the patch | 30 s, and 5 of the 16 leave readings unshown, for 10. It was not run on all 16 without the shared toll |
| The same for every crowd | 74000106 left 12,766 unshown, so it was confined to those whose toll can't get steep |
| A braked node whose last trips are what two neighbours give as their least takes that for the route | Rises of 90 and 250 ms drained, or nearly, on one seed each. Not kept: it would spread the mistake of 8420003 |
| Light neighbours lower no toll, or only to 0.4 | No better on 148 |

No true way to tell a queue from a route was found.

## Why it is not merged

Only 150 of the 2,907 simulated tests had run, which are the longest. Two failed:

- `jams::known_issue_a_channel_with_a_short_queue_drains_in_a_minute`. Run by itself, its seed 3 leaves 65 readings unshown after the 300 s that no jam may outlast. It took 253 s before. Whether the patch harms that jam, or only moves its course, is not known.
- `jams::hundreds_behind_short_queues_are_shown_everything_in_half_a_minute_on_seed_2`, which was not traced. It passed with the rule's first form.

## The swarm's stuck seeds

Without the patch, 51200263, 51200645 and 51201429 leave 19, 342 and 110 readings unshown after a minute, and none with `drain_s = 600`. Each has a shared channel that is offered all that it carries, or more. The shared toll drains the first, and does nothing for the others, which have under 17 people.
