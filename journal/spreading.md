# Spreading: two hops, by rows

**Overturned by [gossip](gossip.md) and [place](place.md).** Rows, musters and pieces gave way to one planner, which cuts a roster into ranges by place.
Two hops and the short form of a message stayed. We learned that a tree which is drawn by ID alone can't spare a thin link, however many rules are added to it.

Figures are from the simulator, one run each, unless they say otherwise. "Short main" is main.toml cut to
30 s.

## The problem

At 500 members a sender who sends every copy needs 600 ms of its radio. A tree is needed, and the
number that counts is its slowest 1%, at 5% loss.

## The shape

The slowest 1% is not decided by depth but by *two losses on one path*. With a retry about 70 ms after
a loss, worked out by hand before building:

| hops | paths with two losses | so p99 is |
|---|---|---|
| 3 (8 x 8 x 8) | 1.4% | the base and two retries, about 210 ms |
| 2 (16 x 30) | 0.75% | the base and one retry, about 185 ms |
| 2, the first sent twice | 0.3% | about 170 ms |

So two hops. Rows are ranges of IDs, which needs no agreement and gives a member the same neighbours
in all its groups. No three-hop tree was built; that row is arithmetic.

| version | `shown_ms` p99 | air / floor | commit |
|---|---|---|---|
| baseline, all of main.toml | 288 | 2.48 | `35454d6` and just before |
| short main: routes that are checked, a window steered by delay | 208 | 2.03 | "Cross to other sites once" |
| the relay's copy sent twice, detours only after four timeouts | 176 to 189 | 2.02 to 2.12 | "Share the relaying of pieces evenly" |
| with spare pieces | 178 to 181 | 2.09 | "Add spare pieces" |

The second copy costs about 3% of the air and bought about 25 ms. The air target of 1.8 is missed.
Of 5.2 MB a second in short main, the messages' own frames are 2.6, link headers and other first
sendings 0.9, acks 0.7, and retries and second copies 0.6. An ack for every copy is what lets a retry
come in 70 ms. What was cut later is [below](#where-the-air-goes). Not tried: compressing the text,
whose length would then say something about it.

## Mustering the relays

During storm.toml's split, the median wait within a side was as ever, and the 90th percentile 240 to 300 ms in place of 120. We had expected
that to pass in seconds. It did not, because a member writes once a minute: nearly every message was its sender's first since the split,
and found its dead relays by timeouts, one row in two.

| option | |
|---|---|
| A standby relay in each row, who acts if the first one's copy is late | By arithmetic 5% more air at all times, and no help when both are gone. Not built. |
| Each sender passes on who is dead in its own row | Five bytes on every copy while there is trouble, and a new thing to lie about. Not built. |
| **On losing any member, ping one's own relays** (`spread::muster`) | Everyone relays every few seconds, so everyone notices soon. It costs nothing while nobody is lost. |

| simulated, one run each | before | after |
|---|---|---|
| storm, seed 1: `shown_ms` p99; air / floor | 436; 4.67 | 283; 4.59 |
| main-failures cut to 30 s, seed 1: the same | 209; 2.19 | 194; 2.23 |
| harsh, seeds 1 to 7: `shown_ms` p99 | 2,208 to 2,735 | 2,116 to 2,562, and lower on every seed |
| its heal, s: mean and range | 20.8; 14 to 26 | 22.3; 13 to 30 |

It stops as soon as answers are slow, since [a search that grew under overload](large-meshes.md#the-collapse-that-the-simulator-could-not-show) once
brought a thousand processes down. That may not be enough:
late.toml has collapsed again since, and the muster is one of four suspects.

## Large items

A whole commit on a young tree is 10 to 37 KB; [healing.md](healing.md) has how those came to be split. It is cut into pieces, and each goes to a different member
to spread, so its author sends it once.

- **Wrong guess: any neighbour will do as a relay.** A node's neighbours in other rows share its place
  in the row, so they all chose the same sixteen relays. A commit took 3 to 5 s to reach 450 members,
  and at an update every 600 ms the group fell behind for good. Relays now take turns by the piece's
  index, at the price of a handshake: 0.5 to 0.9 s.
- **A lost piece fetched the whole body from its author,** whom everyone asked at once. Now the missing
  pieces are asked of a neighbour.
- **The slowest piece set the time.** One Reed-Solomon spare for five pieces, and one more, brought the
  last member from 0.7-0.9 s to 0.5-0.6 s, for about 17% more bytes in pieces.

## Several sites

sites.toml has pipes of 64 KB/s. This took the most tries. Steady state,
25 s, no faults:

| version | p50 | p99 |
|---|---|---|
| rows serve their own site and two rows cross; "far" from one round trip | 2,850 | 20,303 |
| a full pipe no longer counts as the whole network slowing | 1,929 | 25,717 |
| far peers are measured from an idle radio | 831 | 18,249 |
| a site takes turns at hellos across | 772 | 14,565 |
| measuring is paced (it had reached 14,000 pings a second) | 641 | 5,582 |
| slower retries to far peers, and no second try at a late crossing | 161 | 3,197 |
| only a member measured near relays a site's row | 149 | 704 |

Later versions gave p99 from 565 to 18,859 on the same 25 s, so the last row was partly luck: now and
then both crossings of a message fail, and a whole site waits for repair. Every failure had the same
form. The pipe fills, everyone's retries and probes keep it full, and no single node sends enough to
see that it is the cause. What helped each time was making a *site* behave as one sender, by lots and
turns. A heal still took tens of seconds: [sites.md](sites.md) goes on from there.

The next idea was to let a site elect nothing but *name* itself (the lowest ID that is near), and spread
the names. Then an item needs exactly one crossing to each site, and a heal one fetch.

## Where the air goes

Every datagram of short main, seed 1, by what it begins with, IP and UDP headers included. In all 147 MB,
1.98 times the floor.

| | MB | |
|---|---|---|
| messages, first sending | 93.7 | 308 bytes each, of which 122 are text |
| acks | 21.3 | 55 bytes each, of which 50 are headers and the link's tag |
| messages again | 16.8 | 5.4 are the relays' second copies. About half of the rest are for a lost *ack* |
| hellos | 5.3 | |
| updates, notices, commits | 4.0 | |
| knocks and pings | 2.8 | |
| handshakes | 1.7 | |
| receipts | 1.5 | |

So hellos, knocks and handshakes together could not give the tenth that was needed, and an ack has no fat.
A message had. **On its last hop it now leaves out what the reader can work out**: the cipher's tag, which the
signature covers, all but three bytes of the epoch's name, and seven bytes of flags and lengths. The reader restores
the signed bytes, so the cryptography and the disk are as they were. Relays still get the full form, since a relay
who had to ask for it would make a whole row late. A packet also lost its count and its last length.

Fewer bytes are also less time: the slowest 1% is mostly long texts, late in a long row, lost once.

One group of 480 for 12 s, seeds 1 and 2:

| | `shown_ms` p99 | `saved_ms` p99 | air / floor |
|---|---|---|---|
| before (seed 1 only) | 202 | 159 | 1.81 |
| the short form and packet | 191, 192 | 138, 144 | 1.60, 1.59 |
| and the longest row first | 185, 189 | 160, 156 | 1.60, 1.59 |
| and receipts from the sender's own row (kept) | 186, 187 | 122, 107 | 1.62, 1.60 |

A relay's receipt leaves its radio after its whole row, so asking the relays of the longest rows was the worst choice.

Shorter timeouts were tried on seed 1, with the longest row first and before the short form, and not kept.
They buy little, since an ack often waits behind its sender's own row, and the jitter that is measured grows to match.

| | `shown_ms` p99 | air / floor |
|---|---|---|
| 3 ms of slack for 6 | 195 | 1.85 |
| the radio's queue reckoned a fifth shorter | 193 | 1.86 |
| that, 4 ms of slack, and 2 jitters for 2.5 | 190 | 1.93 |

In a Monte Carlo model only, 32 rows were worse than 16, and a third hop for long texts gained 2 ms.

## Saving a message just after a start

`saved_ms` p99 in main-failures was 777 ms. **Wrong guess: dead relays.** Of 3,126 ordinary messages two took over
250 ms, both for want of a second live member. But each restarted node is at once given a message in each group. Those are 7% of all
messages, and must wait for [listening](../crates/tidewater-core/src/group/recovery/listening.rs). Main-failures cut to 60 s, seed 1:

| | `saved_ms` p99 | `rejoin_ms` p99 | `backlog_ms` p99 |
|---|---|---|---|
| before | 777 | 1,702 | 2,370 |
| a lost opening is repeated once a later one is answered, and a large group's neighbours are dialled when the radio is idle | 528 | 959 | 2,901 |
| the backlog waits eight round trips for such a message | 462 | 681 | 3,042 |
| eight members are asked for the four answers that are needed | 447 | 745 | 2,652 |

Other changes came between these rows, so small differences mean nothing. Seed 2 ends at 462.

The target of 250 is missed. A handshake, a hello and a receipt take 180 ms with no loss, and each loss adds 70.
A group of up to 24 waits for *all* its members, so it nearly always meets one or two. Waiting for fewer would
weaken the promise on removals after a restore.

## What these cost elsewhere

| | before | after |
|---|---|---|
| short main, seed 1: `shown_ms` p99, `saved_ms` p99, air / floor | 179, 133, 1.97 | 171, 108, 1.80 |
| swarm seeds 700000 to 702999: failures | 3 | 3, two of them other seeds |
| their `settle_ms` p99 and p99.9 | 4,858 and 7,675 | 4,916 and 7,634 |
| harsh, seeds 1 to 4: the heal, s | 15, 16, 35, 20 | 23, 21, 17, 32 |
| its `shown_ms` p99, s | 6.1, 3.6, 4.3, 5.5 | 4.5, 7.4, 5.6, 4.1 |

The new timing also tipped a test of a long fork. Just after a split, a member who lacked a commit asked for it at
random, mostly beyond the split, at a timeout each. After three asks in vain it now asks those whom it has heard since.
That came after the figures above.
