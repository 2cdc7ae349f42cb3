# The push on `main.toml`

**The problem.** In the simulator the [next layer](network-layer.md) had a p99 of 248 ms, and the older one 197. The target is 180 on real processes, with air at 1.6 times the floor.
Figures are simulated, one run each, unless they say otherwise. *The cut* is `main.toml` with 480 nodes, 60 teams and 20 s, on seed 1, which was tuned on.

## The roofline

Nine readings in ten are in groups of over 100, and most of those in the one of 480. A hop takes 20 to 30 ms, and a copy 0.6 to 2.2 ms of a radio. There is a sync of 2 ms at each end. One copy in twenty is lost, and can be repeated after about 61 ms.
So the slowest percent is long texts, late in a range, that are lost once. A Monte Carlo model of just that, with no other traffic, gives these p99s in ms:

| ranges | one copy to each relay | a twin after all first copies | each twin at once | twins after, repeats after 55 ms | twins on the last hop too |
|---|--:|--:|--:|--:|--:|
| 12 of 40 | 187 | 167 | 176 | 162 | 152 |
| 16 of 30 | 182 | 161 | 173 | 157 | 143 |
| **20 of 24** | 177 | **160** | 176 | 155 | 141 |
| 24 of 20 | 176 | 162 | 181 | 157 | 141 |
| 32, 31, 30 and so on | 172 | 158 | 169 | 153 | 138 |

So the floor is 160, with a p50 of 78. **Wrong guess: that the shape matters.** Staggered ranges gain 2 ms, and were not built. Twins for all would gain 19 ms for twice the air.

## What each change gained

| the cut | p50 | p99 | air ÷ floor |
|---|--:|--:|--:|
| Steady relays, several in a busy group | 111 | 261 | 1.60 |
| Each author its own relays, with sessions opened beforehand | 83 | 202 | 1.62 |
| And a draft of [the link's](network-link.md) pacing by the rate of acks, with other changes that don't bear on a flat mesh | 82 | 175 | 1.80 |

With steady relays an item waited in a radio behind another, and a busy group's further relays had no sessions. Those two were mended together.
Relays are drawn by a hash of the pair. By position, each join would have moved most of them.
Then a trace showed that nodes took a byte for 5.5 to 6.8 µs, where the radio has 4: a train that is paced by a belief confirms it.

| whole, on the fresh seed 4711, at d632d1b6 | p50 | p99 | max | `saved_ms` p99 | air ÷ floor |
|---|--:|--:|--:|--:|--:|
| `main.toml` | 79 | 169 | 1,454 | 132 | 1.86 |
| `main-failures.toml` | 80 | 194 | 10,894 | 848 | 1.98 |

**Air misses its target, and has grown.** Last-hop repeats are 20% of first copies, where lost copies and acks explain 10%. That is 0.13. The hints in every datagram are 0.05, and the twins 0.05.

## What own relays cost

A member writes once a minute, so it would find each dead relay by a timeout. So whoever finds a member down says so with its next item, and all shun that one.
The test of a first message after half the group has died holds on 12 of 12 seeds with that, and failed with steady relays.

| tried | result |
|---|---|
| Saying it as soon as a member is silent | Where losses come in runs, many messages named somebody, and heads were passed by. Now it must be down |
| Own relays in cells with a long delay | 9.1 s against 8.7, in the geometric mean of seven fields, and 479 against 379 ms on the roomy one. Cells keep steady relays |
| Folding in cells only by the bytes in line | 8.9 against 8.7. Not kept |
| Knocking at all who were left out, once one is back | The test of repeats after a heal failed on 4 of 12 seeds, against 5. The cause was the link's hush. Not kept |
| Opening no sessions while listening | The test of a backlog's count failed on 10 of 12 seeds. Not kept |

## Real processes

110 nodes, a group of 100 and 20 teams, 25 s, on five cores of a busy machine. Every promise held.

| | simulated: p50, p99 | real: p50, p99 | real `saved_ms` p99 |
|---|---|---|--:|
| Own relays, on a busy disk | 67, 172 | 122, 362 in the large group | 354 |
| a7607723, disks in memory | 66, 145 | 72, 257 | 139 |

A node took 6.8 ms of processor a second in the median, and a profile has no hot spot.
**The real tail is not the simulated one.** About five nodes were slow both as readers and as authors, all through the run, as if they were two hops further away.
The likely cause is that set-up's survey took a starved processor for distance, and gave them places of their own. That was not confirmed. It is the first thing to do:
on a long way, a band should need a gap that is a share of the round trip, or a second survey, and the push should not chain places that no queue has parted.

## Starved processes, and false places

On 1,000 real processes with saturated cores the p99 was 498, 1,120 and 555 ms, against the older layer's 520, 451 and 483. To test the guess above, a cut with 200 nodes, a group of 180, 40 teams and 20 s
ran on two cores, with `TIDEWATER_LOG=info,tidewater_core=debug`, which logs each claim. Simulated, on seed 1, it has a p50 of 70 ms and a p99 of 153.

A surveyor already takes off the time that an echo lay in its own socket. The mend that was tried has the echo say, in two more bytes, how long the knock lay in the other's.
Other work shared the cores, and not evenly, so **the times can't be compared**. Each is one run, and none broke a promise.

| | seed | groups divided, of those surveyed | claims | the group of 180 | p50 | p99 |
|---|--:|--:|--:|---|--:|--:|
| As it is | 1 | not logged | | | 3,230 | 13,073 |
| With the mend | 1 | 12 of 23 | 55 | one parted, and back in 4 s | 908 | 5,589 |
| As it is | 2 | 9 of 22 | 62 | one place | 601 | 2,826 |
| With the mend | 2 | 7 of 22 | 43 | one place | 549 | 4,626 |

**Confirmed: starved processes divide a flat mesh.** It is mostly small teams.

**Not confirmed: that this makes the tail.** On seed 2, unmended, the two largest groups were never divided, and that of 180 still had a p50 of 620 and a p99 of 2,826.
On seed 1 all its readers were slow, and not a few. These runs starved far worse than the 1,000 or the 110, so false places may still matter there. Their claims were not logged.

**The mend was not kept.** Groups were divided about as often. The stamp covers only the wait before a datagram is read, and a process may as well lose its processor between reading its clock and sending. That is a guess.
The mend would also change simulated runs with pauses, in which knocks wait too.

[The 1,000 have since been traced](real-processes.md).
