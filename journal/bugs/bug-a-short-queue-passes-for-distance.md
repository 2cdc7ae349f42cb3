# A crowd kept a short queue full for a minute, because some took it for distance and let go of the brake

**Partly fixed.** Hang. Found by a check of large networks.

## How it showed

`scenarios/short-queues.toml` showed everything, but agreed 35 to 39 s after its heal, or later. One access point was offered 150 to 170% of what it carries for a minute. All figures here are simulated.

## Cause

We listed each datagram on that air, with the state of its sender's [brake](bug-a-thin-link-stayed-jammed.md).

1. **Half of the load came from nodes whose brake was off.** A full buffer of 60 ms adds the same to every answer. After six seconds that counted as distance, and so it did at once for a peer who was first met
   behind it. A doubtful peer's answer with "no queue" clears the brake. So those nodes took all the room that the others had made.
2. **The partition's surveys lost the map.** Soundings filled the surveyor's own air, which a trip to its neighbours crosses four times and one to the outpost twice. So the outpost seemed near, was taken in, and got a copy
   of everything for each member. Each new map also had thousands of pairs shake hands.
3. **What agreement needed waited behind the rest.** A small group's commit, or the hello to a guest, shared a bet every 3 s with all that the large group had to say.

## Fix

All of it but the second point applies only to a node that knows of over 36 people, and has met a jam.

1. `net/calm.rs` remembers the usual round trip from before the jam. An answer that takes three times that and 20 ms more has met a queue, whatever the floors have become.
   A node becomes [patient](bug-a-deep-queue-stays-full.md) after any jam with a queue far longer than the way, and not only one of half a second.
2. In a large group, a survey in a partition or after a jam takes in nobody who was of another place in the last calm. No sessions are opened ahead of need after a jam.
3. In a jam keys go first, as they do on a strained link. A small group's commit passes the brake, and so does a hello about new keys to a small group, a bridge or a guest.

On seeds that nothing was tuned on (31, 32, and from 5101), no reading was left unshown in these runs:

| scenario | runs | kept every promise | agreed after the heal, s | p99, s |
|---|--:|--:|--:|--:|
| short-queues | 6 | 3 | 6.9 to 12.9 | 19 to 40 |
| that, with other delays and queues | 2 | 0 | 14.3, 15.9 | 22, 31 |
| far-clinic | 1 | 1 | 11.3 | 8.9 |
| that, with other delays and queues | 2 | 0 | 11.0, 11.8 | 12, 21 |
| slow-cell, slow-cell-heals, deep-cell-heals | 3 | 3 | 6.8, 8.0 | 6.5 to 22 |

sites, camps, channel, bridged, late and rush kept every promise in one run each, and near-pipe in two. harsh missed the ten seconds by 0.5 s in one run of two. In the runs that it was tuned on, far-clinic gained nothing.

**What is left.** That air is still offered about 110% for twenty seconds after the heal. A few guests and members of small groups are then late, and a few readings take over half a minute.
**A larger far-clinic still jams.** With 800 nodes, of which 70 are behind 450 kbit/s, and a group of 500, one run agreed 33 s after its load, and had 3 readings of 139,000 unshown a minute after it.
Before the fix, that seed and another agreed after 19 and 15 s, and showed everything. So the fix may have made that network worse. Nothing was run on real processes.

## What was tried

On a shorter form of that scenario, with one to three seeds each, so only the first row proves much. It agreed after 26 and 35 s before.

| change | agreed after the heal, s |
|---|---|
| the round trip from before the jam, alone | 10 to 21 |
| that, and the map | 8 to 14 |
| that, with the third point and no early sessions | 9 to 11 |
| all of the fix | 5 to 10 |
| patience alone | 38 |
| no delay at all becomes distance during a jam | 10 to 23 |
| no places are ever joined after a jam | 10 to 17. The map fell into ever more pieces |
| every hello about messages is a bet, and an answer that met a queue earns none | 9 to 32 |

## Cost

No format changes. For ten minutes after a jam in a crowd, a lost datagram is repeated up to 1.4 s later, also between near peers. A first message to a peer waits for a handshake, and two places that have become one stay two.
In that time a peer who really is three times as far as the rest seems to be behind a queue, so its losses slow the node.

## Tests

- `governor::tests::a_short_buffer_that_a_crowd_keeps_full_is_not_taken_for_distance`, `brake::tests::a_jam_behind_a_queue_of_many_short_ways_is`,
  `survey::tests::a_camp_is_not_taken_in_while_a_partition_or_a_jam_makes_everyone_seem_as_far`.
- `jams::hundreds_behind_short_queues_agree_half_a_minute_after_a_heal_and_are_shown_everything` is the first case, shortened. The third point and the sessions have no test of their own.
- What is left is in [the file on deep queues](bug-a-deep-queue-stays-full.md).

## Attempts to break it

None yet.
