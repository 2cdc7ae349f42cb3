# Why 1,000 real processes were slow

**The problem.** On `main.toml` the simulator gave a p99 of 169 ms, and real processes 498, 1,120 and 555, with waits of up to 12 s. The first design, 35454d65, has about 300.
Nobody had traced that. `bench/hops.py` now does: it follows each reading back through the nodes' logs. [Today's figures](../docs/performance.md#steady-chat) are 201 to 234 ms, and the target of 180 is missed.

All runs here have 1,000 processes on a virtual machine with 32 cores and one disk, with ext4 and no journal. *The cut* is `main.toml` for 30 s on seed 925002, which was tuned on.
Each figure is one run, and the machine was another from batch to batch.

## The first trace

| 60 s of that seed, at 90f86c92 | p50, ms | p99 | `cpu_ms_per_s` p50 | hops a reading |
|---|--:|--:|--:|--:|
| Disks in memory, traced | 85 | 196 | 10 | 1.95 |
| On the disk | 224 | 898 | 16 | |
| On the disk, traced, just after the build | 7,047 | 41,898 | 19 | 3.2 |

So the network layer did as the simulator said, until the disk took the spare cores. Then it took waiting for a core for distance: in the last run half of all copies went to a false place.

## What each change gained

| the cut | p50 | p99 | `cpu_ms_per_s` p50 |
|---|--:|--:|--:|
| Held replies, a fresh clock for each datagram, and the drill's relay in batches | 196, 180 | 437, 392 | 14 |
| And both copies of a record in neighbouring pages. Not kept | 123 | 309 | 12 |
| The same in one direct write, and no tally. Not kept | 99, 100 | 250, 243 | 11 |
| In their place, the light sync | 109, 110 | 284, 284 | 11 |
| And no folds, to see what they cost | 110 | 302 | 12 |
| The light sync with whole pages, light at a stripe's end too, and the stall | 101 | 243 | 11 |
| The same, but a full sync at each stripe's end. Not kept | 103 | 260 | 11 |
| 35454d65, with the same changes to its drill | 103 | 334 | 9 |

The first row's three were not measured apart on 1,000. The relay's took the drill from 3.3 cores to 1.9. On 250 starved processes the three took hops from 3.5 to 1.9, and copies to a false place from 47% to none.
Nearly the code of the sixth row had 1,386 and 329 ms on a host that withheld up to 8 of the cores.

**Held replies.** Acks said how long they had been held, but echoes and answers to openings did not, and set-up is made of those. [An earlier try](network-push.md#starved-processes-and-false-places) had gained nothing.
It counted only the wait in the socket. Now the time is taken as the datagram leaves, at both ends, and the driver reads its clock for each. It had read it once for a whole fan-out, in which each send woke the relay.

## The disk's roofline

The nodes sync 11,000 times a second, and a message to the largest group is 480 syncs within 45 ms. With 96 threads that do nothing else, in three runs each:

| a sync is | thousands a second |
|---|--:|
| two copies 16 KB apart, and `fdatasync` | 18 to 25 |
| the same in two direct writes | 22 to 24 |
| one copy, as in the first design | 25 to 33 |
| one direct write of 8 KB, with the tally | 34 to 39 |
| one direct write of 1.5 KB | 34 to 35 |

So requests count, and bytes do not. On this file system each sync also writes the inode. That write, and any from the cache, passes the kernel's throttle on writeback. With 600 threads, 500 waited there, and spun on its lock and the flush queue's.
In the nodes those two locks took 6 cores. They now take 2.

**Chosen: the light sync.** One that only shows a message writes its first copy directly, and leaves the second in the cache. The format stays, and whatever is signed, answered or receipted is as safe as before.
Neighbouring pages were as quick, but would have put both copies of everything in one page of a flash chip. The price: a power cut and one damaged page together can take the last messages that were only read, which are then fetched again.
Its first form had the system read 900 pages a second, since a direct write drops its page from the cache.

**Wrong guesses:** that folds, their discards, or the tally made the tail.

| not tried | because |
|---|---|
| Showing before the sync, or pushing before the author's | Nothing may be reported or signed away that a power cut can take. The two syncs are what is left between 182 ms and 222 |
| Flushing the disk through another file, to spare the inode | It rests on what no file system promises |

## A mass restart

`main-failures.toml`, cut to 50 s, with 50 nodes started at 30 s. They catch up and listen, and each is given a message for every group. That fills all cores for some seconds.

| | p99 in each 5 s from then on, s | air ÷ floor | |
|---|---|--:|---|
| With held replies | 27, 26, 24, 20 | 5.8 | It missed the ten seconds. Waits were no jam any more, so the late were taken for absent, and sought |
| And the stall, with a higher priority for the drill's clients | 12, 5.8, 4.4, 1.1 | 3.2 | 4.0 million knocks and echoes. The host withheld 2 cores |
| And a few knocks before a survey | 4.8, 0.7, 0.28, 0.23 | 2.0 | 0.5 million |

**The stall** is the node's own wait for a core, if that has come twice. It lengthens timeouts, and puts off verdicts and searches. It brakes nothing. Peers' waits don't count, since a few sleepers must hold up nobody.
On `slow.toml`, simulated on four seeds, the p99 was 1.9 to 3.3 s without it, and 1.8 to 3.1 with it.
All runs here added twice the stall to a timeout. Its test then showed 261 repeats and probes for 300 frames, at naps of 1.5 s. That was not the start, as was guessed: the stall fades between two naps. So one of over 0.2 s now counts four times, which was not run on real processes.

**The surveys.** Whoever was told that a helper hears two of its absent surveyed its whole place, and after a restart hundreds are told so. The census that was rebuilt meanwhile has the same mend, and that one is kept.

The whole scenario still has a p99 of 1.5 s. In the cut the slow readings were in the burst, which doubles the load on the one disk, and in the 5 s after the start.

## The simulator

| `main.toml`, seed 936001 | p50 | p99 | `saved_ms` p99 | air ÷ floor |
|---|--:|--:|--:|--:|
| Simulated | 79 | 179 | 136 | 1.76 |
| With `cpu_share = 1` | 81 | 180 | 136 | 1.76 |
| And `sync_ms = 12` | 103 | 203 | 170 | 1.76 |
| Real, disks in memory | 80 | 182 | 137 | 1.75 |
| Real | 92 | 222 | 193 | 1.76 |

It was not changed. It gives each node a disk and a processor of its own, as the field does, so it shows neither the shared disk nor a mass restart on shared cores.
With disks in memory, the slowest percent spent 84 ms in flight and 84 in repair, so [the push's roofline](network-push.md#the-roofline) is what bounds that.

## With the rule for stalls, and without

The first three seeds had the rule. The others are of 0a866d3e, which lacks it, and also has the toll and the later changes to fetching.

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 936001 | first design | 100 | 304 | 3,452 | 221 | 2.17 | 26.7 | 10.2 | 13 |
| | now | 92 | **222** | 1,528 | 193 | 1.76 | 35.8 | 10.9 | 3 |
| 936002 | first design | 94 | 285 | 2,337 | 185 | 2.20 | 26.3 | 8.3 | 4 |
| | now | 89 | **201** | 1,514 | 168 | 1.72 | 35.1 | 9.5 | 2 |
| 936003 | first design | 102 | 294 | 1,682 | 231 | 2.28 | 27.6 | 10.5 | 3 |
| | now | 97 | **234** | 1,696 | 221 | 1.75 | 36.7 | 11.6 | 3 |
| 937001 | first design | 93 | 284 | 3,273 | 198 | 2.20 | 26.5 | 9.3 | 3 |
| | now | 93 | **232** | 1,509 | 201 | 1.78 | 36.1 | 11.3 | 38 |
| 937002 | first design | 98 | 298 | 2,558 | 208 | 2.21 | 27.2 | 10.3 | 2 |
| | now | 94 | **230** | 2,387 | 208 | 1.74 | 35.7 | 11.1 | 3 |
| 937003 | first design | 97 | 278 | 3,323 | 203 | 1.94 | 25.5 | 9.6 | 8 |
| | now | 92 | **217** | 2,773 | 189 | 1.73 | 35.8 | 10.8 | 3 |
