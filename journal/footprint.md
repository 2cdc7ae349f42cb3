# A node's processor time and memory

## The problem

On real processes `main.toml` took 11 ms of processor a second and 28 MB, against targets of 7 and 25, and its p99 was 286 ms where the simulator's was 197.

## Where the time goes

`perf` on 60 real nodes in steady chat, on a busy virtual machine:

| | share |
|---|---|
| the kernel, on the node's thread | 25% |
| the sync thread, nearly all of it in the kernel | 20% |
| the C library, much of it `malloc` | 9% |
| curves | 9% |
| `net` | 6% |
| the runtime | 6% |
| messages, epochs, the ledger and the store together | under 4% |

No function of ours has 1%. A message wakes its reader's thread twice and the sync thread three times, and its ack wakes the relay, all with cold caches.
There is one sync for each message, which is the least that showing only what is durable allows. Syncing on the node's thread would save two of the wakes, and was
not tried, since acks would then wait for the disk. **So the processor's time has not been cut.**

## Where the memory goes

We had guessed the node's state. But 21.6 of 29.5 MB were pages of the program and its libraries, which all nodes on a machine share, and 5.7 MB of the heap
was the OpenAPI document, which was built at each start only to learn the routes' parameters. Now each route's part is made and dropped in turn.

The builds below ran a quarter of `main.toml` on 8 cores: 250 nodes, groups of up to 120, and four times the rate, so that a node has about the same work. Each row is one run of seed 21.

| build | code, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 | p99 | `shown_ms` p99 | `saved_ms` p99 |
|---|---|---|---|---|---|---|
| before | 23.7 | 30.3 | 9.0 | 22.3 | 169 | 127 |
| the same again | | 30.3 | 9.4 | 22.9 | 170 | 127 |
| the same, with its disks in memory | | 30.2 | 8.1 | 19.4 | 166 | 122 |
| the same, simulated | | | | | 158 | 124 |
| all but the core and cryptography built for size | 18.0 | 26.0 | 9.8 | 23.4 | 171 | 122 |
| that, and no document at the start, as in all rows below | 18.0 | 23.4 | 9.8 | 23.4 | 175 | 131 |
| whole-program optimisation for speed | 21.0 | 25.8 | 8.6 | 20.0 | 166 | 125 |
| that, with the program's own crate and six libraries built for size | 17.6 | 24.3 | 9.3 | 21.3 | 178 | 138 |
| **the program's own crate and ten libraries built for size** | 18.7 | 24.0 | 10.9 | 25.4 | 207 | 167 |

The machine's own speed varied by a third. On seed 22, run in turn, the last build took 9.2 and 11.9 ms/s and the first 8.8 and 11.7, so building for size costs 2 to 5%.

We chose the last. Whole-program optimisation saves a tenth of the time at most, which meets no target, and adds 100 s on one core to each program's build. Building every
library for size does the same to macros and build scripts. OpenSSL's 4 MB take no notice of either.

At this size real processes are only 11 ms behind the simulator, and 3 of those are the disk's. So the rest of the gap at full size is probably the wait for a core and the one disk
when 480 processes wake at once. The first ten seconds of the load had a p99 of 240 ms, and every later five 155 to 182.

## At full size

1,000 processes on 32 cores that did nothing else but share their host, seed 31, one run each. Every promise held. **Only the memory is better, and every target is still missed.**

| scenario | commit | `shown_ms` p50 | p99 | `saved_ms` p99 | `rss_mb` p50 | p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|
| main | c207d31, before | 137 | 338 | 310 | 29.1 | 30.8 | 12.4 | 125 |
| main | 557141f, after | 123 | 328 | 306 | 23.3 | 26.4 | 12.1 | 55 |
| main-failures | 557141f | 133 | 1,290 | 4,186 | 23.4 | 26.7 | 13.3 | 20 |

## A simulated node

A sixteenth of `full.toml` (750 nodes, and 572,000 of its 9.4 million pairs who share a group) peaked at 3.8 GB, which makes 62 GB for all of it. Memory follows those pairs, and not the nodes.
By a heap profile of a smaller run, a quarter was the simulated disks. A group's members hold mostly the same rows, so the disks now share one copy of each.
We did not measure that change alone.

Most of the rest is the core's. For each pair the seats take 1.1 KB, leaves 0.4, and profiles and addresses 0.6; links come on top. We tried making clones of a signed statement share it,
boxing groups and addresses, and rebuilding the ledger's half-empty B-trees after a large join. With the shared rows, that brought the peak to 2.5 GB, or about 41 GB for all, which still misses 24.
It is not in: a new group's node shrank from 590 to 439 KB and an old one's only from 1,179 to 1,067, which breaks the rule in `lasting.rs` that an old group costs twice a new one at most.
Much of what the old one has more seems to be links to those who have left. Shrinking the queues of events changed neither figure.
