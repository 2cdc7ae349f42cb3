# Growth

How the wait, bytes, memory, disk and start-up change with a group's size, a node's groups, history
and load. Each figure is one run, and each table names its commit. **None is of the present code.** All those commits are from before the present
push, gossip and network layer, and before [the fixes](second-design-figures.md#what-the-fixes-cost), which cost disk, air and waits.

    cargo build --release
    bench/growth/measure.py              # all sweeps, or name some; over half an hour, and 3 GB
    bench/growth/plot.py out/growth      # needs matplotlib

**Waits and bytes** come from generated scenarios of at least 350 messages each, simulated on the
reference link of [main.toml](../scenarios/main.toml), at 3 messages a minute for a node and 40 updates
an hour for a group. The wait is `shown_ms`. The load begins as soon as the groups have formed, when
new members may still be listening and hold their messages back. *Later p99* leaves out the messages
of the first 4 s.

**Memory, disk and start-up** come from three real nodes
with the real store on loopback; any further members are switched off, so a node among 500 running
ones has more sessions than these. *Busy* is the peak while they talk as fast as they can. *Start* is
from launch, after a SIGKILL, until the API lists the groups: the median of five, with a warm page
cache, on a machine that was busy with other work. *Then chatting* is from there until a message from
each of the three is shown to the others.

## Group size

![The wait, bytes, memory and start-up by group size](growth/size.svg)

At `2c7d921`:

| members | p50 ms | p99 ms | later p99 ms | saved p99 ms | B/s a node | air / floor |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 32.4 | 104 | 104 | 190 | 140 | 5.12 |
| 10 | 35.3 | 109 | 109 | 69.3 | 270 | 3.18 |
| 30 | 62.3 | 137 | 137 | 79.1 | 823 | 2.09 |
| 100 | 68 | 584 | 146 | 578 | 2,148 | 1.68 |
| 250 | 73.8 | 208 | 159 | 137 | 4,766 | 1.61 |
| 500 | 83.5 | 194 | 195 | 106 | 10,328 | 1.58 |

At `5138972`:

| members | peak MB, busy | disk MB | peak MB, restarted | start ms | slowest start ms | then chatting ms |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 22.3 | 1.13 | 20.6 | 11.7 | 47.8 | 8.63 |
| 10 | 22.5 | 1.09 | 20.8 | 17.5 | 34.9 | 749 |
| 30 | 22.5 | 1.1 | 21 | 13.6 | 35.3 | 4,006 |
| 100 | 23 | 1.19 | 21 | 15.8 | 66.4 | 4,014 |
| 250 | 30.9 | 1.33 | 21.1 | 27 | 70.3 | 4,017 |
| 500 | 38 | 1.59 | 23.2 | 15.2 | 45.6 | 4,006 |

The later p99 nearly doubles from 3 members to 500. A node's bytes grow with the group because it is sent more
messages: from 100 members on they are 1.6 to 1.7 times the floor. The 4 s before chatting is a
restarted node listening for members of whom, here, nearly all are off.

**A group's very first messages can wait a second.** At 100 members, the nine slow messages were all due in
the first second of the load. At `9c799ca` that run's p99 was 152 ms, with them.

## Groups a node

100 nodes in groups of ten, with as many groups as give this mean.

![The wait, bytes, memory and start-up by groups a node](growth/groups.svg)

At `2c7d921`:

| groups a node | p50 ms | p99 ms | later p99 ms | saved p99 ms | B/s a node | air / floor |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 35.8 | 107 | 107 | 72 | 251 | 3.27 |
| 3 | 36 | 110 | 109 | 116 | 466 | 4.22 |
| 10 | 36.3 | 164 | 110 | 128 | 986 | 8.61 |
| 30 | 36.8 | 372 | 107 | 389 | 2,407 | 21 |
| 100 | 37.1 | 116 | 113 | 87.3 | 7,146 | 62.3 |

At `5138972`:

| groups a node | peak MB, busy | disk MB | peak MB, restarted | start ms | slowest start ms | then chatting ms |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 22 | 1.13 | 20.5 | 16 | 47 | 740 |
| 3 | 22.7 | 1.13 | 20.6 | 18.1 | 55.5 | 470 |
| 10 | 22.3 | 1.33 | 20.9 | 16.8 | 42.8 | 743 |
| 30 | 23.7 | 1.65 | 22 | 24 | 75.8 | 737 |
| 100 | 26.5 | 3.06 | 24 | 41.8 | 82.4 | 727 |

After the first seconds the wait does not move. **Bytes do: about 70 B/s for each group**, which at 40 updates an hour is
6 KB from every member for each update. In a hundred groups that is 3% of the link, and 62 times the floor.

## History

One group of three, with a key refresh every thousand messages. The script checks at each row that
every node has been shown every message of the other two.

![Memory, start-up and disk by messages](growth/history.svg)

At `5138972`:

| messages | epochs | peak MB, busy | disk MB | peak MB, restarted | start ms | slowest start ms | then chatting ms | peak MB, never restarted |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 1 | 22.5 | 1.16 | 20.6 | 11.6 | 35.8 | 9.73 | 21.4 |
| 10,000 | 9 | 22.5 | 8.43 | 20.5 | 12.3 | 40 | 8.7 | 23.2 |
| 100,000 | 96 | 22.8 | 80.9 | 21 | 15.2 | 25 | 11.7 | 23.5 |
| 300,000 | 289 | 25.3 | 244 | 21.5 | 15.7 | 115 | 12 | 28.4 |
| 1,000,000 | 990 | 27.2 | 815 | 21.1 | 19.2 | 73.8 | 10.9 | 28.4 |

**Memory and start-up do not grow with messages**, beyond 5 to 7 MB in a running node, most of it during the
first 300,000. The disk then took 815 bytes a message, for texts of 127 on average. **At `2afd357` it took under 400**, with the app's index, which that figure left out.
The index has since grown by about a third.

| messages | its own, % | bytes each | without the index |
|--:|--:|--:|--:|
| 100,000 | 33 | 383 | 283 |
| 300,000 | 33 | 392 | 285 |
| 100,000 | 0 | 382 | 263 |
| 300,000 | 0 | 370 | 258 |

A run of a million gave no figure, since one of its requests timed out on a busy machine. In a group of twenty at the stated rate of updates the store took 284, which a test holds under 300.

**Nor do they grow with joins and removals**, since a ledger is [summarised](summaries.md#figures). The disk does, by about 1 KB for each, and [start-up does a little](figures.md#lasting) with the number of people who have left.
Here three members of ten take turns to remove and invite the other seven over and over. One member
may make about 2,400 updates at once, and is then told to wait. At `2afd357`, on a busy machine:

| joins and removals | ms each | peak MB, busy | disk MB | peak MB, restarted | start ms | slowest start ms | then chatting ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 120 | 10.9 | 29.3 | 0.311 | 29.6 | 33 | 46.5 | 2,427 |
| 300 | 6.49 | 29.7 | 0.553 | 29.5 | 62.3 | 107 | 2,539 |
| 1,200 | 8.39 | 29.9 | 2.17 | 29.5 | 63.4 | 158 | 2,462 |
| 3,000 | 3.63 | 30.9 | 2.98 | 29.5 | 22.5 | 32.4 | 2,470 |
| 6,000 | 2.51 | 30.7 | 6.33 | 30.3 | 31.3 | 59.4 | 2,467 |

Before summaries, at `ed39982`, a restarted node paid about 1 KB and 20 µs for each: from 120 to 6,000 its memory went from 20 to 26 MB, and its start from 21 to 133 ms.

## Load

All members of one group talk more and more, for at least ten seconds. In runs so short, the messages
that wait for a new group to finish listening can be more than 1%, so read *later p99*. All at `ed39982`.

![The wait by messages a second, in groups of 100 and 500](growth/load.svg)

100 members, whose stated load is 5 a second:

| messages/s | sent | told to wait | p50 ms | p99 ms | later p99 ms | saved p99 ms | B/s a node | air / floor | never shown | broken |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5 | 514 | 0 | 67.7 | 552 | 146 | 550 | 2,144 | 1.68 | 0 | 0 |
| 25 | 514 | 0 | 69.2 | 1,064 | 149 | 1,068 | 10,668 | 1.67 | 0 | 0 |
| 50 | 514 | 0 | 71.3 | 1,194 | 153 | 1,181 | 21,738 | 1.7 | 0 | 0 |
| 75 | 742 | 0 | 72.2 | 1,213 | 156 | 1,200 | 31,137 | 1.69 | 0 | 0 |
| 100 | 1,026 | 0 | 73.9 | 1,234 | 165 | 1,180 | 43,854 | 1.71 | 0 | 0 |
| 150 | 1,521 | 0 | 79 | 1,406 | 210 | 1,316 | 68,510 | 1.8 | 0 | 0 |
| 200 | 2,008 | 0 | 90.5 | 1,459 | 988 | 1,318 | 95,083 | 1.93 | 0 | 0 |
| 400 | 4,014 | 3 | 467 | 5,789 | 6,036 | 1,317 | 155,671 | 1.82 | 0 | 0 |
| 800 | 7,653 | 375 | 2,886 | 14,294 | 13,848 | 6,000 | 179,835 | 1.64 | 0 | 0 |

500 members, whose stated load is 25 a second:

| messages/s | sent | told to wait | p50 ms | p99 ms | later p99 ms | saved p99 ms | B/s a node | air / floor | never shown | broken |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 | 505 | 0 | 83.4 | 195 | 196 | 109 | 10,331 | 1.58 | 0 | 0 |
| 50 | 505 | 0 | 85.1 | 205 | 206 | 123 | 20,737 | 1.59 | 0 | 0 |
| 75 | 753 | 0 | 86.4 | 217 | 216 | 130 | 30,296 | 1.6 | 0 | 0 |
| 100 | 1,003 | 0 | 88.3 | 238 | 236 | 158 | 40,055 | 1.6 | 0 | 0 |
| 150 | 1,487 | 0 | 96.5 | 331 | 346 | 180 | 66,394 | 1.78 | 0 | 0 |

**At 100 members p99 doubles between 150 and 200 messages a second**, over thirty times the stated load. Beyond that,
messages are at first merely delayed, and senders are told to wait from about 400 a second. At 500 members it has grown by
three quarters at six times the stated load, and we did not go further.

One member of five offers 1,000 bytes 400 times a second, more than its link takes:

| offered | sent | told to wait | p50 ms | p99 ms | later p99 ms | saved p99 ms | B/s a node | air / floor | never shown | broken |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 1,004 | 0 | 4,382 | 8,003 |  | 8,349 | 154,498 | 2.16 | 0 | 0 |
| 3,000 | 1,979 | 1,026 | 8,163 | 16,285 | 16,388 | 17,138 | 161,806 | 2.15 | 0 | 0 |
| 6,000 | 2,684 | 3,324 | 11,396 | 18,028 | 18,152 | 14,712 | 171,108 | 2.17 | 0 | 0 |
| 12,000 | 4,257 | 7,756 | 14,334 | 29,639 | 29,831 | 18,861 | 168,328 | 2.24 | 0 | 0 |

In every run each accepted message was shown wherever it was owed, and no promise was broken.
But "wait" (HTTP 429) comes late: it bounds what a node queues, and the delay is by then many seconds.
