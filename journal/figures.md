# The figures in full

These are the runs behind [the page on performance](../docs/performance.md), with their seeds and commits, and the smaller measurements. `shown_ms` is the wait from send to shown.

    cargo build --release
    target/release/tidewater-drill scenarios/main.toml --seed 91 --out run     # add --simulated for virtual time
    target/release/tidewater-drill swarm --max-members 24 --from 9100000 --seeds 2500 --out swarm

## Steady chat

`main.toml` on 1,000 real processes, which share 32 cores and one virtual disk. Nothing was tuned on these seeds.
These are all three runs, at 8809dd37. Everything was shown, and every promise held. During 2701102 the host withheld much of the processor.
[The journal](after-the-first-causes.md) also has release 0.3.0, which ran alternately with them.

| seed | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2701101 | 89 | **202** | 1,657 | 162 | 1.74 | 41.4 | 7.6 | 3 |
| 2701102 | 543 | **2,946** | 7,835 | 3,911 | 1.91 | 44.1 | 14.7 | 2,114 |
| 2701103 | 111 | **294** | 1,923 | 273 | 1.74 | 43.5 | 13.3 | 40 |
| target | | 180 | 3,000 | 150 | 1.6 | 25 | 7 | |

Only the longest wait meets its target, and only with the cores to spare. On seed 936001, with [older code](real-processes.md), the p99 was 182 ms with the disks in memory, and 179 simulated, so the rest is the shared disk.

**With 5% of the nodes killed at a peak and started again,** in one run of `main-failures.toml` on that seed, the p99 was 1,538 ms against a target of 250, the longest wait 14 s, and `saved_ms` p99 3.6 s. Every promise held, but that run had [a rule for stalls](real-processes.md#a-mass-restart) that this version lacks. Without it a mass restart has missed the ten seconds.
[The journal](real-processes.md) says where the time goes.

## The whole network

12,000 nodes, with a split and a heal. One run each, and everything was shown. The targets are 200 ms for `full.toml` and 300 for `city.toml`.
**Only the first row is of merged code.** The second has [further changes to the network](network-combined.md), without which `city.toml` has not been run whole.

| | p50, ms | p99 | broke |
|---|--:|--:|---|
| `full.toml`, simulated, at 42312632 | 80 | 398 | |
| `city.toml`, simulated, on a new seed | | 250 | convergence |

A simulation takes 18 to 25 minutes on six or seven cores, and 44 to 56 GB. On real processes, [two runs with those changes](twelve-thousand.md) broke promises. [Later runs](where-the-time-goes.md) are of merged code.

## Field networks

`scenarios/fields.py` draws them, and each was simulated once, on seeds that nothing was tuned on. A cell has the runs that kept every promise, those that left readings unshown, and the median run's p99.
The targets are 95 of 100 with labels and 90 without, none unshown, and 2 s. No row meets them all.

| fields | held; unshown; p99 |
|---|---|
| 64 of 80 to 300 nodes, without labels, from 27011100 and 27011300, at 8809dd37 | 58; **3**; 1.3 and 1.0 s |
| 48 of `sites.py`, from 27012100 and 27012300, at 8809dd37 | 41; 0; 0.5 s |
| 30 with `labelled = true`, from 74000200, at bbe6e4ce | 27; 0; 1.6 s |
| 60 without, from 74000100 and 74000300, at bbe6e4ce | 48; **2**; 2.5 and 1.6 s |
| 6 of 400 to 800, odd ones with labels, from 72000000, at 6a8f7791 | **3**; 0; **9 s** |

Three of the 90 at bbe6e4ce broke `saved`, and the worst, 74000106, left 10,015 readings unshown. Release 0.2.0 held 74 of them, and left readings unshown in three.
On tuned seeds, the first 30 s of `valleys.toml`, with 100 sites, have a p99 of 0.6 s, and `far-clinic.toml` has 2.7 s where its target is 1. [The journal](network-fields.md) has the causes.

## Coming back

At 2 Mbit/s with 5% loss, on three busy cores. `catch-up.toml` is one simulated run on its own seed. The rest is real processes on loopback, with about ten members. [The journal](coming-back.md) has the steps.

| seconds until | target | now | at `90f86c92` |
|---|--:|--:|--:|
| the latest urgent order is offered, behind 16,000 messages and 400 epochs; three returns | 3 | 0.7 each | 40 to 46 |
| a new plain message is offered meanwhile, at worst in the first of them | | 0.2 | 15 |
| the returner's own message is read, with two, one and no members off | | **20**, 4.1, 0.7 | 20, 20, 0.8 |
| an order is read after a restore, and after a wipe, behind 8,000 messages | 5 | 2.9, 4.1 | 5.9, 5.1 |
| the same behind 24,000 | 5 | 1.6, 1.8 | |
| `catch-up.toml`, 504 epochs behind: the median rejoin | 1.5 | **1.6** | 2.5 |
| its eight plain restarts seal | 1.5 | 1.3 to **2.0** | |
| its slowest rejoin, a restored member of 450 | 5 | **5.9** | 18 |
| its p99 from send to shown | 0.3 | 0.29 | 0.25 |

## A revocation

Simulated, with the network layer of release 0.1.0, it reached all of 12,000 nodes within 0.55 s on plain links, and 1.4 s on shared access points. The aim is 5 s. That was with at most half of the 3,000 groups: [the journal](organisation.md#the-spread) has each run.

## Lasting

These runs are older than release 0.1.0, whose index is larger. A message took 370 to 392 bytes of disk, where it had taken 815. A simulated fortnight at full length never finished. Three full days ended with 0.7% more heap and 3.5% more air, and fourteen short days kept every promise.
Start-up was not flat: it took 17.5 ms after 50,000 people have left, against 2.5 ms for a new group. [The journal](summaries.md) has the runs.

## Files

Simulated, with sites of twelve behind links of 500 kbit/s, by `cargo test -p tidewater-drill --test promises files::links -- --nocapture` with four to ten values of `FILE_SEED` from 21 on. [The journal](files.md) has more.

| | aim | measured |
|---|---|---|
| p99 of text beside ten photos, at 3% loss | 1.5 times | 1.04 to 1.24 times. One sender's take 73 to 81 s, and ten senders' 180 to 189 |
| the same from ten senders, with no loss | 1.5 times | 1.36 to 1.5 |
| the same beside one photo for six, on one access point of 1 Mbit/s | 2 times | 1.5 to 1.7. It takes 92 to 124 s |
| a lone file's share of the link | 0.7 | 0.72 to 0.74 |
| the same for 1 MB across 2 Mbit/s with 25 ms of jitter | | **0.06 to 0.16** |
| copies that cross to each site, with headers and acks (seed 1) | 1 | 1.09 to 1.12 |

## The mesh's health

| | 10 members | 500 |
|---|--:|--:|
| all are asked, simulated on the reference link (100 of the 500 are off) | 0.6 to 1 s | 37 s, and the looker sends 121 KB |
| `GET /v1/health` | 1 to 6 ms | 3 to 13 ms |
| `tidewater health --wait 0` | 10 to 16 ms | 17 to 25 ms |
| opening and closing the page in Chromium | 175 to 319 ms | 135 to 157 ms |

The first row is from `cargo test -p tidewater-drill --test promises health -- --nocapture`. The others were timed on ten real nodes on loopback, in the tests' build, on two cores of a busy machine; 490 of those 500 had never started.
One who looks raises the p99 of text by at most 14% across links of 24 kbit/s, and twelve not at all across 250.

## Mail

`tidewater mail write` and `load` on real nodes, with two cores of a busy machine and a build without LTO. One run each. A message has 100 bytes, and a photo 250 KB. No node took over 67 MB of memory.

| | the file | write | load | load again |
|---|---|---|---|---|
| 10 messages | 9 KB | 0.02 s | 0.01 s | 0.01 s |
| 1,000 | 241 KB | 0.03 s | 0.10 s | 0.02 s |
| 30,000 | 7.1 MB | 0.31 s | 2.9 s | 0.32 s |
| 400 photos | 100 MB | 1.9 s | 1.7 s | 1.3 s |

## A node's cost

Thirty real nodes in one group on loopback, with eight messages of 200 bytes a second, in one run of `bench/cost.py PROGRAM 30 40`. Bytes are those that the kernel charges to the process.

| | wakes | KB for the disk | target |
|---|--:|--:|---|
| a second at rest, in the minute after the group was made | 2.6 | 2.4 | one wake |
| a delivery, while a client follows the events | 6.7 | 8.9 | 3 KB |
| a delivery, with no client | 2.2 | 5.0 | |

On `bench/cost.toml`, fifty nodes with the work that each has in `main.toml`, a release build takes 7.9 to 9.8 ms of processor a second and 29 to 32 MB, of which about 4 are not files.
Optimised as the packages are, it takes 7.3 to 7.6 ms. The targets are 7 ms and 25 MB. [The journal](node-cost.md) has each run.

## The log and reading

Milliseconds, as the median and the worst of five runs after a first one. A shift is the last 1,000 messages, or all of 100. Two real nodes of a release build without LTO ran on loopback,
on an AMD EPYC that had several times more work than cores. Every answer's messages were counted.

    bench/history.py target/release/tidewater 100000

| | 100 messages | 100,000 | a million |
|---|--:|--:|--:|
| The app's list and page, the first time ever | 92 | 161 | 264 |
| The same, later | 9, 13 | 40, 44 | 19, 20 |
| A search for a common word | 14, 29 | 29, 36 | 20, 22 |
| For one that is nowhere | 1, 1 | 87, 112 | **796, 863** |
| The same, just as the app is first opened after a start | 1 | **4,054** | **28,209** |
| A shift's log at the command line. The API is quicker | 28, 30 | 98, 127 | 82, 88 |
| `read --last 20` | 9, 20 | 32, 40 | 51, 57 |
| `read --since`, a shift | 13, 22 | 110, 177 | 95, 100 |
| `read --follow`, to the present | 19, 25 | 200, 364 | 178, 244 |
| `send` | 20, 25 | 23, 41 | not timed |
| `correct`; `forward`, with a `send` | 16, 21; 31, 43 | 36, 85; 42, 47 | not timed |
| `brief`, pinned and read; `map show`, with 100 markers | 40, 73; 21, 69 | 16, 25; 20, 29 | not timed |
| A shift's handover by the API; `shared` | 40, 56; 26, 40 | 134, 158; 82, 99 | not timed |
| `read`, all | 23, 27 | 5,613, 7,105 | 43,549, 44,100 |
| The export of it all, by the API | 3, 10 | 6,400, 7,911 | not timed |

After an upgrade from 0.1.0 the node reads its history once. A `read --last 20` in that very moment waited 2.3 s on 100,000 messages. [The journal](log.md) has the reasons.

## Not measured on this design

Nodes on real mesh routers; a group's life of more than a few simulated days at the stated load; groups of over 200 in the swarm; the thinnest link on which a heal takes under ten seconds;
[growth](growth.md) and [the peers](peers-figures.md). The first design needed 64 kbit/s for 10 members, 128 for 50, 256 for 200 and 512 for 500.

## On new seeds, with inquiries, shorthand and slack

Release 0.3.0 (6abe8525) → 03ab081f: release builds, each with its own drill, run alternately on 32 cores of an AMD EPYC. Each seed ran once for each commit, with no warm-up, and nothing was tuned on them.
The first table is `tidewater-drill scenarios/main.toml --seed N`. The second simulates what `scenarios/fields.py` (80 to 300 nodes) and `scenarios/sites.py` (200 to 700) draw from consecutive seeds. Nothing timed out. What got worse is bold.

| `main.toml`, 1,000 real processes | p50, ms | p99 | max | air ÷ floor | `rss_mb` p99 | waited for the host, s |
|---|--:|--:|--:|--:|--:|--:|
| 3908101 | 108 → 93 | 281 → 233 | 4,860 → 1,586 | 1.78 → 1.53 | 40.7 → **45.0** | 86 → 9 |
| 3908102 | 96 → 92 | 238 → 224 | 2,040 → 1,610 | 1.75 → 1.50 | 40.8 → **44.7** | 8 → 6 |
| 3908103 | 90 → 87 | 202 → 191 | 1,649 → **2,297** | 1.74 → 1.49 | 39.3 → **43.6** | 6 → 7 |

Every promise held in all six, and everything was shown. The air fell by 14%, and **memory rose by a tenth.** The p50 and p99 are lower on each seed, but their medians lie within the range of 0.3.0, so they count as no gain.
The wait for the host covers the simulations below too, and may have slowed the first run of 0.3.0.

| simulated, from | held | with readings unshown | p99: median, s | ninth of ten | that of the worst cell | failing seeds, by their last two digits |
|---|---|---|---|---|---|---|
| 32 fields, 39081100 | 28 → 29 | 0 → 0 | 1.3 → 1.2 | 14 → 10 | 15 → 12 | 04, 14, 15, 29 → 04, **22**, 29 |
| 32 fields, 39081200 | 27 → 29 | 0 → 0 | 1.6 → 1.2 | 7.6 → **9.3** | 7.7 → **9.9** | 03, 07, 08, 11, 28 → 08, 11, **14** |
| 32 fields, 39081300 | 27 → 29 | 0 → 0 | 2.2 → 1.5 | 29 → 16 | 32 → 16 | 10, 15, 21, 24, 28 → 10, 15, 28 |
| 12 sites, 39082100 | 10 → 12 | 0 → 0 | 0.62 → 0.52 | 4.0 → 1.0 | 16 → 5.2 | 01, 06 → none |
| 12 sites, 39082200 | 11 → 12 | 0 → 0 | 0.72 → 0.40 | 12 → 6.7 | 12 → 6.7 | 10 → none |
| 12 sites, 39082300 | 12 → 12 | 0 → 0 | 0.90 → 0.49 | 6.9 → 1.1 | 8.6 → 3.1 | none |

Of 96 fields, 82 → 87 held, and of 36 sites, 33 → 36. Every failure broke only `convergence`, the agreement in ten seconds. Seven fields hold only now and two held only before, which is too few to rule out chance.
**39081122 and 39081214 fail only now,** with a p99 of 15 and 6.1 s. Of the seven that fail either way, four have a longer p99: 39081104 (18 → 25 s), 39081208 (6.5 → 9.3), 39081211 (22 → 25) and 39081328 (25 → 29). None is traced.

Four small changes to the network came after 03ab081f, and are not measured so: [three that were narrowed](held-back.md#three-mends-were-then-narrowed), and [a file's pace](stalls.md).

## With and without the mends of a heal

c514e78b → the same with [those mends](agreeing-after-a-heal.md#a-second-try-at-merging-it), less the rule for first leaves. **The left-hand figures are of merged code,** less the last fixes of lost disks. The mends are not merged.
The method is that of the last section, on new seeds, but the simulations of one run went side by side. Nothing timed out.

| `main.toml`, 1,000 real processes | p50, ms | p99 | max | air ÷ floor | `rss_mb` p99 | waited for the host, s |
|---|--:|--:|--:|--:|--:|--:|
| 4100111 | 89 → 87 | 218 → 206 | 1,569 → 1,584 | 1.49 → 1.49 | 45.1 → 44.8 | 10 → 68 |
| 4100112 | 87 → 88 | 189 → **207** | 1,856 → **2,035** | 1.48 → 1.47 | 43.9 → 44.0 | 5 → 5 |
| 4100113 | 87 → 86 | 202 → 200 | 2,115 → 1,432 | 1.48 → 1.48 | 44.5 → 44.4 | 10 → 10 |

Every promise held in all six.

| simulated, from | held | with readings unshown | p99: median, s | ninth of ten | failing seeds |
|---|---|---|---|---|---|
| 32 fields, 41011100 | 29 → 29 | 0 → 0 | 2.3 → 1.9 | 13 → **17** | 07, 11, 30 → the same |
| 32 fields, 41011200 | 26 → 28 | 1 → 0 | 2.2 → **2.4** | 47 → 19 | 01, 03, 16, 21, 26, 31 → 01, 03, 26, 31 |
| 32 fields, 41011300 | 28 → **27** | 0 → 0 | 1.3 → 1.1 | 12 → **13** | 15, 18, 19, 20 → those and **30** |
| 8 sites, 41012100 | 8 → 8 | 0 → 0 | 0.35 → **0.40** | 1.4 → **1.8** | none |
| 8 sites, 41012200 | 7 → 8 | 0 → 0 | 0.41 → 0.33 | 15 → 1.2 | 03 → none |
| 8 sites, 41012300 | 7 → 7 | 0 → 0 | 0.61 → 0.49 | 21 → 8.4 | 04 → the same |

The merged code holds 83 of these 96 fields, where it held 87 of the last 96. So its gain over 0.3.0 on fields is not shown. **41011203 leaves 468 readings unshown,** and is not traced.

| 8 seeds of `harsh.toml`, from | broke a promise | mean p99, s |
|---|---|---|
| 41013100 | 0 → 0 | 7.0 → 6.0 |
| 41013200 | 2 → 1 | 15.2 → 9.3 |
| 41013300 | 3 → 0 | 7.8 → 6.3 |

With the mends its p99 is lower on 23 of the 24 seeds. Elsewhere they change nothing clearly.
