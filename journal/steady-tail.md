# The slowest percent of steady chat

**These changes to the network are [not merged](network-combined.md).** Only [shorthand is, since](network-flow.md).

**The problem.** `main.toml` had a p99 of 179 ms simulated, and 217 to 232 on 1,000 real processes. The target is 180 on those, so we aimed at 140 simulated. **Both are missed.**

Each figure is one run on a seed that was tuned on: 925002, unless it says otherwise. All are from before this was combined with the changes for fields, large meshes and the city.
*The cut* is `main.toml` with 480 nodes, 50 teams and 40 s. Its air was 1.63 times the floor where the whole has about 1.76.

## What it is made of

Readings that were lost once, late in a range. Of the slowest percent, 65% had one repair on the last hop, 15% one on the first, and 13% two.
A model of only that, with no other traffic, ranked the options:

| model | p99, ms | air ÷ floor |
|---|--:|--:|
| As it was | 165 | 1.62 |
| 28 ranges of falling length | 166 | 1.67 |
| Three copies to each relay | 164 | 1.66 |
| Each repeat twice | 161 | 1.76 |
| Every copy twice | 151 | 2.81 |
| **Texts of 0.53 times the length** | 151 | 1.36 |
| That, shorter headers, and the late copies twice | 139 | 1.56 |

## What each change gained

| the cut, simulated | p50 | p99 | `saved_ms` p99 | air ÷ floor |
|---|--:|--:|--:|--:|
| Before | 82 | 180 | 136 | 1.63 |
| Shorthand | 78 | 163 | 134 | 1.38 |
| And a first repeat goes twice | 78 | 159 | 130 | 1.47 |
| And receipts, the copies that ask for them, and a very few late copies | 78 | 159 | 81 | 1.52 |
| **Without those late copies; with the timetable, the cover, and twins by neighbours' word of loss** | 78 | **152** | 83 | 1.57 |
| That, with acks overdue after 1.6 deviations for 2.2. Not kept | 78 | 150 | 85 | 1.67 |
| Or with copies twice that are behind 9,000 bytes. Not kept | 78 | 150 | 83 | 1.66 |
| Behind 6,000, with no cover. Not kept | 78 | 148 | 87 | 1.88 |
| The same without the timetable | 78 | 153 | 87 | 1.84 |

**Shorthand** is one fixed prefix code. The GPL takes 0.56 of its bytes in it, and our field guide 0.60. Other scripts gain nothing, and stay as they are.
A compressor with a memory would let chosen words reveal others by the length. This one reveals only how common a text's letters are.
A draft keeps its form on the disk. Otherwise one from an earlier release's backup could be sealed again as other bytes under the same key.

**The timetable.** Nodes took a byte for about 2 µs where the radio has 4, and made up for that in the jitter. So repeats left 5 to 10 ms late. A line that is fitted to the acks gains 5 ms.

**Wrong guess: that late copies should go twice.** The model gave 11 ms for them, and the simulator 2 to 4. Probably the twins hold up other items in the same radios, which the model lacks.

**The cover.** A dead relay cost its readers 360 to 460 ms: two timeouts, a round of knocks and a handshake. On the cut with 25 killed in a burst and started again, the p99 went from 185 to 156 ms, and the air from 1.60 to 1.73.
That was measured only together with the timetable. `saved_ms` p99 stayed at 0.6 s, and the longest wait at 10 s.

**Brisk ways.** At first all of this held wherever a node has its own air. Then three of the seeds of `harsh.toml` agreed late, and a mass restart on real processes had a p99 of 7 s.
So it now takes a quick radio, little loss and no wait for a processor. The cut was not simulated again with that.

## Real processes

1,000, for 40 s, on 32 cores and one virtual disk with ext4 and no journal. The three batches had different machines. Traced runs have a star.

| batch | | p50 | p99 | `saved_ms` p99 | air ÷ floor | `cpu_ms_per_s` p50 | waited for the host, s |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | Before* | 107 | 304 | 320 | 1.83 | 12 | 33 |
| | [The stall](real-processes.md#a-mass-restart), and no folds* | 100 | 354 | 315 | 1.81 | 12 | 9 |
| | And no second copy or tally* | 106 | 425 | 353 | 1.82 | 12 | 16 |
| 2 | The changes above, but for brisk ways | 104, 94* | 348, 347* | 316, 341* | 1.79 | 12 | 18, 7 |
| | With disks in memory* | 78 | 160 | 94 | 1.73 | 10 | 8 |
| | With fat LTO. Not kept | 101 | 313 | 311 | 1.75 | 11 | 8 |
| | And the flush through another file. Not kept | 81 | 216 | 185 | 1.74 | 9 | 12 |
| 3 | With brisk ways | 114 | 614 | 829 | 1.82 | 12 | 295 |
| | And the rest | 171 | 677 | 851 | 1.90 | 13 | 284 |
| | With brisk ways, on 936001 | 94 | 239 | 233 | 1.73 | 11 | 5 |
| | **And the rest, on 936001** | 87 | **197** | 167 | 1.72 | 10 | 3 |

**So the shared disk is the bottleneck, and hid all that the protocol gained.** A sync is three requests: the page, the inode and a flush. Where messages come close together, a sync's p99 is 60 to 80 ms.

**The rest.** After a sync, messages that are only to be shown wait three times as long as it took, and at most 30 ms. In a model of one queue at 80 µs a sync, that rule with two or four times took the p99 from 222 ms to 179 and 175.
On real processes it rests on one pair on a quiet host. The pair on a busy host was worse with it. On a slow disk of its own, a message that follows another closely is shown up to 30 ms later.

**The flush through another file** spares the inode, and was the largest gain. It works on today's ext4, but no file system promises it, and the store's model of a power cut would have to be loosened for it.

**The light sync was a full one.** rustix's `OFlags::DSYNC` is `O_SYNC`. The mend gained nothing that we could tell here. On a file system with a journal it should spare a commit for each message, which was not measured.

### Failures

`main-failures.toml` in 40 s, with the kill at 8 s and the start at 24, traced. That crowds its events, so these can't be held against the whole scenario's. Every promise held in each.

| | p99, s | longest, s | air ÷ floor | waited for the host, s |
|---|--:|--:|--:|--:|
| Before | 3.3 | 12 | 2.99 | 94 |
| Before, with disks in memory | 0.41 | 7.2 | 2.06 | 6 |
| The stall | 2.3 | 9.3 | 2.23 | 23 |
| Quick repairs on any way, fat LTO and the other flush | 7.0 | 17 | 2.88 | 28 |
| Quick repairs on brisk ways | 5.0 | 17 | 2.51 | 228 |
| And the rest | 2.7 | 9.3 | 2.42 | 182 |

The burst fills the disk, and the restart the cores. **Neither is solved.**

## A node's cost

Of 29 MB in one of fifty nodes, in a build without LTO, 18.6 were the program's code, 3.7 its constants, 2 libraries, 1.1 relocations, and 3 heap and stacks. Among 1,000 the p99 stays at 36.

Fat LTO took 12% from a whole run's processor time. Two builds side by side then took 469 s, and otherwise 228 to 307. It stays for packages only.
Nothing was tried for the wakes or the air of an idle node.
