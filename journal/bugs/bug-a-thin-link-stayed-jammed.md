# One thin link that many shared stayed full of the nodes' own talk, and messages were never shown

**Partly fixed.** Hang. Found by the review of cd740aa.

## How it showed

In `scenarios/slow-cell.toml` nothing fails, and the chat needs a small part of one slow access point. Yet 2,714 readings were never shown. It was the same in
`slow-cell-heals`, `deep-cell-heals`, `short-queues` and `far-clinic`, with up to 60,000. All figures here are simulated.

## Cause

We counted what each channel was offered, by kind. These are hundredths of what the slow cell carries, from 15 to 30 s into slow-cell:

| all | soundings | retries | searches | echoes | pings | hellos | handshakes | acks | knocks | messages |
|---|---|---|---|---|---|---|---|---|---|---|
| 653 | 367 | 64 | 49 | 34 | 33 | 30 | 25 | 16 | 10 | 5 |

One message overflowed the queue, some peers fell silent, and each silence began surveys, sweeps, searches and hellos. Without any soundings the rest would still have been nearly
three times too much. No node saw congestion, since most of its peers answered at once, and their answers paid for its retries.

## Fix

**The brake** (`net/brake.rs`; the rules are in [the protocol](../../crates/tidewater-link/README.md#sending)). All that goes to doubtful peers, and every probe, shares one pace, which only the prompt answers of
those same datagrams pay for. It falls when peers answer late or now and then, and not when they are wholly silent, so a partition is found and healed as before.
In a jam the overlay stands back: few survey, nobody is newly missing or down, no links are made, and hellos that say nothing of keys are rare.
A large group surveys only after a silence that lasts, and sweeps quickly only where it has met no jam.

On seeds from 31 up, which nothing was tuned on:

| scenario | runs | readings never shown, before (other seeds) | now | runs that kept every promise | p99, s |
|---|--:|--:|--:|--:|---|
| slow-cell | 3 | 2,400 to 3,000 | 0 | 3 | 7.5 to 14 |
| slow-cell-heals | 3 | 360 to 4,000 | 0 | 2 | 9 to 17 |
| deep-cell-heals | 3 | 0 to 600 | 0 | 3 | 5.7 to 14 |
| short-queues | 1 | 22,641 | 0 | 0 | 74 |
| far-clinic | 1 | 61,641 | 19,586 | 0 | 163 |

Of 300 fresh small swarm seeds, 3 were late and none was stuck. Nothing was run on real processes, or with more than 540 nodes.
On seed 7001, storm, sites, rush, channel, camps, bridged, slow and near-pipe kept every promise. harsh and blackout missed the ten seconds, and showed everything.
With delays and queues changed at random, channel, rush, sites, slow-cell and slow-cell-heals held, in one run each. near-pipe and deep-cell-heals missed the ten seconds.

## Cost

No format changes. On a large, lossy mesh with thin radios the brake is sometimes on without need. In `harsh.toml` the p99 was 21 s on seed 31, and 16 s on seed 7001. Both runs missed the ten seconds.
Before, it was 4 to 16 s, and one seed in ten missed them. In a group of over 72, a partition is surveyed up to 2 s later. After a jam, a large group sweeps slowly for ten minutes, so a lone pair
may take a minute to be found. In a jam nobody is found down. A member can feign one: see [the threat model](../../docs/threat-model.md).

## Tests

- `net::tests::jams`: what all offer a full pipe falls to what it carries, or by half, with the brake off as the control. A cut, plain loss and one slow peer are no jam.
- `jams::fifty_people_on_one_slow_access_point_are_shown_everything` is the first case. It now has nothing unshown, in 63,000 datagrams in place of 889,000.
- What is left: [deep queues](bug-a-deep-queue-stays-full.md), and [small groups](bug-small-groups-jam-on-short-queues.md).

## A later attempt

On lossy air that stays just full, some nodes pay a heavy toll while their neighbours pay none, and fill the air with requests to them. [To share the toll](../network-shared-toll.md) drains two of the four worst fields. It is not merged, since two fault tests fail with it.

## Attempts to break it

A second reader found that four members behind a satellite hop kept the brake on for good, which made the p99 11.5 s in place of 0.9. A peer's own round trips now count, and it is 0.9 s again.
The same reader saw that one member can be both witnesses, from two ports. That is still so.
And `near-pipe.toml` missed the ten seconds on seed 4102, with a p99 of 21 s, where it held without the brake. That is [partly fixed](bug-a-backlog-crosses-a-thin-pipe-many-times.md).
On seeds 4101 to 4106 near-pipe's p99 was 1.7 to 21 s with the brake, and 0.15 to 3.3 s without. On four of them it gained nothing to size a sign by the ack's own trip, and three were late when lost acks gave no signs.
Among 110 members, four who lose 40% were not held back. Four who are 600 ms away each way still are: the p99 doubles, to 2.5 and 4.6 s. With two who answer 4 s late, a split of the others still healed within 2 s. Each of those ran on two seeds.
