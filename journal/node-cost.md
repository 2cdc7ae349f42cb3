# A node's cost: wakes, processor time, bytes written and memory

## The problem

A node is a battery and an SD card. On `main.toml` it took 16 ms of processor a second and 34 MB, against targets of 7 and 25. An earlier release wrote
15 KB for each delivery, and woke 7 times a second at rest. We aimed at a fifth of the bytes, and at one wake. **All four targets are still missed.**

All of this ran on two cores of a virtual machine with two to three times more work than cores. So two builds ran *side by side*, and only times within a pair
can be compared. *Fifty* is `bench/cost.toml` on real processes: about 9.6 deliveries a second for each node, at 5% loss. Every promise held in every run of it.
*Thirty* is `bench/cost.py PROGRAM 30 40`. Nothing here ran on 1,000 processes, on ARM or on an SD card.

## The roofline

A reader whose client listens must wake for the datagram and for the disk. It needs six system calls (wait, receive, ack, write, wait, tell the client), one signature and one page.
The shares are by `perf` on fifty at 631ebdbb, where a delivery took 0.93 ms.

| part | share | at the floor, µs, by reasoning from the shares |
|---|--:|--:|
| the sync, with its thread | about 20% | 90 |
| the runtime's wait, nearly all of it switching tasks | 12% | 50 |
| `net`, with the socket's calls | about 15% | 60 |
| keeping and showing the message | 9% | 40 |
| `Group::settle`, a third of it for timers | 9% | 20 |
| the HTTP event | 8% | 50 |
| the signature | 5% | 45 |
| all | | about 350 |

No function of ours has 1% by itself. A signature is a twentieth of a delivery: the rest is code and data that have left the caches since the last wake.
**One page is 4 KB, so a fifth of 15 KB is below the floor** for as long as each message has a sync of its own. Shorter writes would only move the work into the card.

## What each change gained

| change | gain | how it was told |
|---|---|---|
| The API's schemas are made only for its document | the heap from 7.8 to 2.6 MB; resident from 31.9 to 26.7 MB | thirty, and `pmap` on fifty. `heaptrack` had shown one route's schemas at 6 MB |
| The node's timer is the kernel's, and its socket is watched only for reading | wakes at rest from 4.2 to 3.1 a second; for a delivery from 6.9 to 6.6. No gain in time that we could tell | thirty |
| The two chores of the device wait in the same way | at rest from 3.1 to 2.6 | thirty |
| With no client, what is only to be shown waits for the lazy sync | for such a delivery, wakes from 6.3 to 2.2, and bytes from 9.7 to 5.0 KB | thirty |
| Recent blocks answer reads, and a shelved message is opened without making its tag | `read` of 30,000 from 1,228 and 940 ms to 688 and 756; the export from 904 and 734 to 428 and 460 | `bench/history.py`, alternately. The two were not timed apart |
| The blocks, in chat | reads of the store from 2.8% to 2.1% | `perf` on fifty |
| Packages are optimised as one program | 17% and 22% of the processor's time | fifty, below |

The journal's light sync came in between, and took the bytes that the kernel charges for a delivery from 35 to 8.9 KB. That count is of dirtied cache,
which comes in units larger than a page, so the 35 overstates what a device got. We did not trace the 5 KB that are left with no client; a fold and the journal's zeros are likely.

Only the opening of a shelved message changes what the simulator runs. With it the history of fifty, seed 5, is the same byte for byte.

**The timer.** The runtime's wheel wakes the thread at each of its levels: a wait of 618 ms was one of 582 and one of 36. What is left at rest is the node's sweep (0.5 a second), its own knocks
(0.3), those of others (0.3 to 0.55), and the check that a ward has knocked (0.3). The rest was not traced. Knocking on the sweep's tick would save about 0.6, and change every simulated history.

**No client.** A first version took any call for a client, for five seconds. Discovery's calls defeated that, and a lone `tidewater read` would have missed the last three seconds.
Now only an open stream counts, and any other look first waits for the sync, for half a second at most. Receipts, signatures and commands sync at once, as before.

## Builds

Fifty, with the first two changes and the blocks in. Each figure of time is beside that of its pair.

| build | code, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 | its pair |
|---|--:|--:|--:|---|
| **thin LTO, as `--release` is** | 20.0 | 29.2 to 29.6 | | |
| the same, with the 11,607 functions that a run had called laid together | 20.0 | 25.6 | 7.6, 8.1 | thin: 8.3, 8.7 |
| the same by 669 prefixes of their names, which would outlast a change | 20.0 | 27.1 | not paired | |
| thin, with the core, the store, tokio and hyper in one unit each | 20.9 | 32.5 | 8.3 | fat: 7.3 |
| **fat LTO and one unit, as packages are** | 20.6 | 28.7 to 31.0 | 7.6, 7.6 | thin: 9.2, 9.8 |
| that, with the core built for size | 18.0 | 28.4, 28.6 | 7.6, 6.6 | fat: 7.4; thin: 7.9 |
| 631ebdbb, before all of this and the light sync | 19.7 | 32.8 to 34.7 | 9.6 | fat: 7.6 |

Fat LTO takes little more work in all, 18.5 minutes of processor for 16.4. But our own crates and the last step keep it on one core for over five. With line tables, on the busy machine, we stopped
a cold build after 15 minutes, before that step. The demo and every benchmark would wait for that, so it is for what goes on devices. The figures are of a dynamic x86-64 build with those settings. Building the core for size saves a megabyte, and the simulator shares that build; we did not time it there.

A run calls 4.8 MB of the code, and 18 are resident, because the kernel maps the neighbours of each page that is touched. An exact order needs names with hashes, so a profiling run in each build.
Without hashes a generic function's name covers all its copies, and the list takes in 10 MB at best. We kept neither. They are the known way to 25 MB.
Folding identical code saved nothing resident. Packed relocations saved 2 MB at a start, and need glibc 2.36.

## Wrong guesses, and what was not tried

- *Rows, SQLCipher and `getrandom` are large.* Writing rows is 1.4%, folds 2%, and `getrandom` with its mixing 2%.
- *A build without LTO explains the memory.* It has the same. It does take a third more time, 11.9 ms a second for 8.9 in one run each, since it inlines nothing between units.
- *Fat LTO makes the program smaller.* It made it larger.
- Syncing on the node's thread would save two wakes of seven. A card that stalls would then hold up every ack and relay, so it was not tried.
- `Group::settle` has no part over 4%. Skipping parts needs a flag for each input of each, where one that is forgotten is a stuck group.
