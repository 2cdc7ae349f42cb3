# The next layer's link

The node's half of [the next network layer](network-layer.md): `next/net`, `next/transport`, and the search for absent members in `next/mesh`.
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

## How its wire differs from [the protocol](../docs/protocol.md)

```text
opening   01  version  from:3  noise  copy  mac:16
answer    02  to:3  from:3  noise  copy
unknown   03  to:3  padding
knock     04  to:3  mac:2  padding
Greeting = { sign: bool, boot: [4], seen_at: Address? }
Entry    = ... | 4 Hints([4])
MeshTalk = ... | 1 Unheard(check: u8, Positions)
```

- The sender of a handshake is the person whose X25519 form is its static key, and whose last bit is `sign`. Later versions must keep `sign` first, so that their openings can be named.
- Only `copy` changes when an opening is repeated. Its answer repeats that, so that it can be timed.
- A knock's `mac` is made as an opening's is, over its first four bytes. The answer is at least two bytes shorter than the knock. That to a knock of 10 bytes has the site, masked.
- `Hints` are its sender's queues at home and abroad, its least round trip at home, and its loss by chance. They may be ignored.
- No ack waits. `highest` is the highest number that is owed one. A `held_ms` of 255 says that it can't be timed.
- `Unheard` lists members by their positions among those who stand, with a byte of that list's hash. An empty one ends a sweep.

For the threat model: a member who answers late, leaves datagrams unanswered or sends false hints brakes what a node sends to its place, until others there answer promptly.
One at home brakes all that it sends, and keeps it from finding anyone down. A stranger brakes only what goes to strangers. A member can set off a sweep, at its fixed rate. None of that is measured.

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

## Where it stands

| | present layer | next |
|---|--:|--:|
| `main.toml`, p99 in ms | 197, on another seed | 248, before the row below |
| The same with 400 nodes and 30 s, as the least timeout of a repeat went from 120 to 65 ms | 211 | 240 to 231 |
| 20 of 400 cut off on one subnet: `vain_addresses` | not counted | 1,322 |
| `smoke.toml` on 24 real processes, on busy cores | | Every promise held. p50 52 ms, p99 1.6 s |

`net` and `transport` have about 7,000 lines and 120 constants, so nothing has been cut. Astray, hints and the hush off together gave the same p99 on small fields, and one field took three times as long.

## The red tests

`scripts/next-mesh.sh` holds them to `scripts/next-mesh-red.txt`. The list comes from one run of 1,418 tests. That left out most that take over 25 s, the known issues in `jams`, and the programs
`nodes`, `networks`, `theft`, `secrecy`, `lasting`, `roomy`, `simulated` and `processes`. So the first whole run may add to it, once. Several of the ten seconds pass or fail with any change.

| tests | what is known |
|---|---|
| `marks::a_joiner_is_not_marked…` | An honest message is marked. A ledger crosses 64 kbit/s far too slowly: see the first item below |
| `hoarding::…small_disk…`, `…one_ration…`, `strangers::folded_ledgers…` | They guard the disk and memory. Not traced |
| `frames::made_up_labels…` | 282 kB, where 262 are allowed. By reading, it is 500 claims of a larger type, the attacker's copies too |
| `hellos::the_lists…` | The attack does not take place: the intruder has not sent its 16 MB in time |
| `ten_seconds::…halves_of_200…` | Beyond the sweep's budget |
| `…halves_of_72…`, `jams::one_pair…`, `a_small_camp…`, `a_member_of_72…` | Not traced. The halves of 12 and of 24 pass |
| `the_commit_of_a_member_of_48…` | A lonely author pushes to members at whom it has only knocked in vain |
| `net::tests::congestion`, three on delay and loss | Closer: a lossy link had a p99 of 14 s and has 4.4, against 2 |
| `when_the_whole_network_slows…` | Its steady chat counts as a stream |
| `stalls::a_few_whose_radios_save_power…` | Kernel stamps can't show that wait. Such peers still hold up others at times |
| Two `known_issue` tests | They no longer fail, which counts as red |

## To do, in order

1. **One stream over a thin link.** 37 kB take about 20 s at 64 kbit/s. The first burst overflows, the time for a byte stays at a third of the truth, and about twice the bytes are sent.
   That is the listening's limit, so `seam::a_start_seals_nothing_while_the_ledger…` passes or fails by a hair. Pace by the rate at which bytes are acknowledged, and drop `fit_train`.
2. Trace the attacks that guard memory and disk, and run the rest of the tests.
3. Slow air at 20 to 30% loss, as in 6600001, 6600050 and 6600036, which leave readings unshown or take 90 s. Probes and acks are most of the datagrams there.
4. A mass restart, as in 5500044. Handshakes are 40% of the thin link, since in a small group each listener dials each member.
5. One budget for each node, for the rolls and sweeps of all its groups, the search and the probes. That is what `vain_addresses` needs. Then decide on the halves of 200.
6. `main.toml`. What is left is probably the push's third hop.
7. Cut astray once maps are right, and the search's three paces. Bound what one member's hints can do. `Route::is_usurped` fires for a witness at 60% loss.
8. Rewrite "Sending" in the protocol, and drop `View::is_said_down`.
