# The next layer's link

The node's half of [the next network layer](network-layer.md): `net`, `transport`, and the search for absent members in `group/mesh`.
Figures are simulated unless they say otherwise. Fields are drawn by `scenarios/fields.py`. A p99 over several is their geometric mean, one run each.
One run says little, since any change gives it another course: the mean of 50 moves by about 5% by chance, and the count that held by two.

## The first port

It governs places, and not pairs.

| files | idea |
|---|---|
| `ways/{places,path,trips}`, `lines` | One window, pace and line for each place. Frames for one peer share a datagram |
| `peer/repair` | A probe before a repeat. Only a short first loss on a calm way is repeated on a guess |
| `ways/{brake,pace}` | Behind a queue each class rests after each datagram, keys least. Acks earn credit for probes. Otherwise a node has 150, and 3 more a second |
| `peer/dial`, `session` | Noise IK. An opening takes its frame's turn, window and credit. Nothing rides in it, since that could be replayed and has no forward secrecy |
| `knocks` | Only the one who is meant echoes, and with fewer bytes. A silent place abroad gets four knocks a second |
| `peer/record` | `Down` counts tries, and none behind a queue. Nobody is down by hearsay |

A faithful port of the model collapsed on short queues. Each of these was added after a trace:

| cause | cure |
|---|---|
| Prompt acks from near peers hid a full pipe, and its overflow was learned as chance | Losses count for each peer, once it answers. Who is slow while others are prompt is *astray*, on a way of its own |
| A full queue was taken for a longer route after 15 s | The brake follows the overload. A lossy delay is doubted for up to a minute |
| That starved small groups when loss and delay rose together | Both are bounded by how many people a node knows |
| In a burst every timeout fired before the first ack came | A *hush* of several peers counts as a queue |
| Quiet nodes took 100 s to learn the loss, and restarted ones took a jam for distance | Neighbours' hints carry both |

| 40 fields from 770000 | present layer | this link under the present mesh | both halves |
|---|--:|--:|--:|
| held; left readings unshown | 31; 4 | 29; 7 | 34; 2 |
| p99 in the median run, s | 6.6 | 6.3 | 3.8 |

So the link alone was worse than the present one. With one mechanism off at a time, on 48 small fields, the p99 was 2.5 s with all on, and 2.0 without rests, 2.4 without astray,
2.5 without hints and 2.7 without the hush. Without rests `short-queues` took 42 s and not 20. What failed then:

- The model's brake that doubles with each loss. It stayed near 30 ms while most round trips were lost.
- An allowance of a dozen probes at once. A node that was cut off was slow to find that out.
- A fourfold sharper brake on overflow: 3.4 s became 4.1 on 96 small fields. Longer rests for keys were no better either.

## What each change gained

*Small* is 46 fields of 40 to 120 nodes, from 1000. *Mixed* adds 14 to 16 of 80 to 560 nodes, chosen because they were slow.

| change | how it was found | by itself |
|---|---|---|
| Messages rest for each place apart, and a quarter as long abroad | The model has it | Small: 2.77 to 2.28 s. The first is an unlucky run, since every other variant had 2.5 or less |
| One knock a lap, and wards | The watch was 40 to 50% of all datagrams on 5500044 and 5500046 | Small: probes and knocks fell from 25,100 a run to 18,500, and the p99 stayed. No watch at all has 9,900 |
| A rest ends | The drill's thief got no answer from an idle node, which made 2 runs in 48 unusable | With the sweep, small: 2.41 to 2.19 s |
| A rest is not begun again while it lasts | The same, once more | Not measured alone |
| A longer route is told from a queue by its floor | Channels 7 to 23% full, and waits of 15 to 60 s | 15 fields whose delay rises: 3.29 to 2.05 s. 770010: 31 to 8 s. Mixed: 3.19 to 2.97 s |
| A relayed way's losses are no overflow | On 6600012 and 6600051 a node that had lost its disk never sealed again | Both now keep `saved` |
| The sweep | Fourteen red tests | See below |
| Kernel stamps, and stalled peers | The tests in `net/tests/stalls.rs` | Not measured on fields, where work takes no time |

**The watch.** Each node knocked at five peers or more every three seconds, since nobody noticed when a watcher died. Now it knocks at one in each group, who misses the knocks when they stop,
and then keeps knocking back. A watched peer who has said nothing for 30 s is probed. The first version left a forgotten peer's timer running, which hung two tests.

**The rests** were capped at `now + 8 × pause`, which is never reached while any pause is left. So one braked place held up hellos and backlog to all others, for seconds.
And knocks that pass the brake began the rest anew, fifty times a second.

**A longer route** used to need twelve acks that were all steady, and no more than the usual losses, or else a minute. Most nodes send too little for that, and at 27% loss the count is too noisy.
Now five acks near one floor are enough, and a neighbour's word is taken if one ack bears it out. If that is wrong, up to 0.8 s of standing queue pass for distance at a time, and losses still brake. Acks of a stream don't count, since it may have made the queue.
770009, with short queues, went from 10 to 17 s, and stayed there in three more builds. That is probably the price.

**The sweep.** Whoever misses a quarter of a group tells its place whom, and each member knocks at those in turn. If one echoes and the next eight don't, the two follow each other.
Both sides of a split between halves of 100 have 10,000 pairs to try. To do that in seven seconds takes 1,400 knocks a second, and on a bridged mesh each is an ARP broadcast.
So `one_pair_joins_the_halves_of_200_after_a_minute` and a calm mesh can't both be had by knocking. The sweep keeps to 200 a second for each side, which by arithmetic is enough for 72 members, though that test is red too.
It is still once for each group. At first a heal made false threads, since a knock that a queue had held back counted as missed.

**`hub-full-of-relayed-handshakes`** broke agreement because one spoke never heard of a removal. No epoch had two rosters or keys. The spoke knocked less than twice a second,
and a lonely node now calls its roll at its own pace. **Swarm seed 206** showed no schism, before these changes or after. It takes 27 s to agree: most of 40 nodes are wiped, on a hundredth of a core.

**Two guards of the seam went red** on the way, each with a removed member reading a message. A jam on a way astray had stopped counting as congestion, for the sake of peers who save power.
And tries were counted faster than any answer could come. Now a way astray counts unless it has just been on time, nobody is down before as many round trips as tries have passed,
and a route that seems longer excuses a silence for 20 s. Behind a queue, pieces stay at 600 bytes for six losses, where they shrank to 160. On 53 fields all that took the p99 from 2.29 to 2.35 s,
with other changes to the mesh between.

## Tried, and dropped

| | result |
|---|---|
| No hush | Mixed: 3.70 to 3.80 s, but 770009 went from 18 to 57 s and 770008 from 6 to 14. It stays |
| No overflow from losses | Small: the same p99, and 43 held, not 46 |
| Rests at 0.4 of their length | Mixed: 3.06 to 3.01 s. Without any, small had 2.08 s |
| Learning the time for a byte only from consecutive datagrams, never lowering it after a loss, and raising it on overflow | Mixed: 3.06 to 3.31 s. Weighing trains by their noise too: 3.40 s. The estimate does wander: on 770015 a node sent at 8 Mbit/s into its own radio of 2.4 |
| The next datagram as the probe, and probes in twos only for keys and relays | 22 fields with heavy loss: 10.0 to 11.1 s, and 2% fewer probes. Few peers have a second datagram waiting |
| Timing no ack that was held for over half its round trip | On a fast link that is every ack, so the window never grew, and four attacks could not send enough |
| Sending each first repeat twice | The cut of `main.toml` below: the same p99, and 6% more air |

## Where the first port stood

| | present layer | next |
|---|--:|--:|
| `main.toml`, p99 in ms | 197, on another seed | 248, before the row below |
| The same with 400 nodes and 30 s, as the least timeout of a repeat went from 120 to 65 ms | 211 | 240 to 231 |
| 20 of 400 cut off on one subnet: `vain_addresses` | not counted | 1,322 |
| `smoke.toml` on 24 real processes, on busy cores | | Every promise held. p50 52 ms, p99 1.6 s |

`net` and `transport` have about 7,000 lines and 120 constants, so nothing has been cut. Astray, hints and the hush off together gave the same p99 on small fields, and one field took three times as long.

## The second pass

A lone stream got a quarter of a thin link. A longer route or a lossy link passed for a jam for up to a minute, and the absent spent the probes that the unlucky needed.
[The protocol](../crates/tidewater-link/README.md#sending) has the result. *Sixteen* are the fields of 40 to 110 nodes from 1000 that were quick to run, most of them slow or made worse on the way. All were tuned on, and their mean moves by 10% by chance.
The mesh changed meanwhile, so only figures in one cell can be compared. A *rush* is the test of that name, at a queue of 20 ms, on a channel of 250 kB/s: the mean of five or ten seeds.

| change | by itself |
|---|---|
| The pace follows the acks of a train, in place of a fit of round trips | With the next three, a lone stream gets 77 to 94% of links of 64 to 2,000 kbit/s, at up to 20 ms each way and 5% loss, if their queue holds 500 ms |
| Sums of time and bytes over the last round trip, and not a filter of each gap | On one channel acks queue behind the data and come in a heap. The queue of the full pipe fell from 1.1 s to under 0.5, with a window that halves |
| A lone datagram's delay bounds the pace, and sets it after a loss | 64 kbit/s with a queue of 30 ms: 4 to 7% in six cases of nine became 56 to 73% in all |
| A window for each peer | Four far peers had been sent 3.8 s of their pipe before the first ack |
| Two brakes: what presses takes a sudden delay for the route | 40 fields, with the first pace: 1.73 to 1.78 s. No gain there, but the three tests on delay and loss pass |
| Chance as a share of first tries and a run, credit of 48 with a reserve, repeats that ride on probes | Not alone. With all above, sixteen: 3.07 to 2.70 s. The lossy link's p99: 4.4 to 1.4 s |
| Further probes and riders are paid by acks alone | With every delay believed to be a route, 1011 collapsed at 32 times the floor. Then 10.5, and it drained |
| A node that knows no route yet takes its neighbours' | Rush: 700 to 400 kB/s offered. Quiet nodes had taken the first jam for the route, and taught the others its losses as chance |
| One way astray, entered only beside another peer's prompt ack, and no offset for each peer | A fifth of the acks of `main.toml` had been astray. With no astray at all, sixteen had 2.65 s against 2.70. It stays for the pipe and for sleepers |
| A timeout allows for a pace that was too quick | A cut of `main.toml`: about 1.8 to 1.7 times the floor |

A delay on top of a round trip of under 1.2 ms is believed within a second or two, as a move from a cable to a radio. The drill forms its groups on perfect links, so **every simulated run gains from that rule**.
A real route that grows and loses more at once is taken for a full queue for up to a minute.

| tried, and dropped | result |
|---|---|
| Counting a timeout as overflow before its peer answers again | Sixteen: 2.70 to 4.23 s, since a split then brakes all. The rush was the same |
| Any node takes its neighbours' longer route | One who was fooled fooled all. Rush: 1,090 kB/s, and 11% undelivered |
| Forgetting chance within seconds | Rush: 430 to 500 kB/s |
| Draining by pacing 5% under the acks | It ratchets when probes fill the radio: 16 kbit/s on one of 256 |
| A full queue only up to 50 times the route | Half a cell took 240 ms on 3 for a route |
| Hints brake what presses abroad | `far-clinic.toml`: 8 to 23 s, one run each |
| No hush | Sixteen: 2.70 to 3.00 s, and 1015 from 4.7 to 22 |
| Rests five times as long for keys, or overflow five times as sharp | `short-air.toml` stayed jammed. The cause was the census |

### The heal of `harsh.toml`

It took 12 to 20 s, where the old layer took 8.2 on the one seed that was compared. The load was cut at 72 s.

| change | seconds to agree |
|---|---|
| Keys with a duty pass answers to pulls. The committer's radio had been full of those | Still 14 to 20 on three seeds |
| All keys go twice where a quarter of first tries fail | 12.0, 13.0, 15.8 to 11.2, 9.9, 14.4 |
| A commit is not folded by the backlog that it passes | A tenth had it after 0.7 s, not 2.6. But the heal took 13 to 18 |
| The senior asks for the other side's leaves before the ledgers are equal, and keys do not wait for a probe | 16.7, 17.7 to 12.8, 10.8 |
| Rumours do not wait for fetches after a split, and probes can't slow the pace | 13 seeds: 8.4 to 14.9, four in time |
| **No survey on lossy air of one's own.** The one place had 48 labels, so half of all peers were abroad | 14.9, 14.9, 12.7, 12.6, 12.4 to 8.0, 7.7, 9.6, 6.0, 14.1, with no survey in use at all. As it landed, 12 seeds: 5.8 to 10.0, median 8.0, one late by 14 ms |
| Dropped: surveying all the same while a queue seems to stand | 12 seeds: 8.0 to 16.9, four in time |
| Dropped: gathering for 3.5 s before a commit | 12.8, 10.8 to 15.6, 10.4 |
| Dropped: rumours to four more members by lot | 8.5, 8.8 to 13.3, 11.6 |

The last cause was found last, so the rows above it may gain little now. They were not taken out again one by one. What its rule costs lossy sites with no labels was not measured.

With all of that and the mesh's changes, the 40 fields from 1000 went from 1.73 to 1.61 s, which is within the noise. They took 5% more air, and three missed the ten seconds (1006, 1012, 1027) where one had. None left a reading unshown.

## To do, in order

1. Live messages of many senders across one thin link: see [the toll](network-toll.md).
2. Make the survey itself sound under loss, and drop the rule that avoids it.
3. Slow air at 20 to 30% loss, as in 6600001, 6600050 and 6600036. And a mass restart, as in 5500044.
4. A stream gets 55% of 8 Mbit/s at 150 ms each way, and offers up to twice what a link with next to no queue carries.
5. Bound what one member's hints can do. Send hints in one datagram of eight while all is calm.
6. Drop `View::is_said_down`.
