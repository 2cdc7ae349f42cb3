# Where the time goes, on 12,000 real processes

**The question, for 0.4.0.** [The earlier runs](#the-earlier-runs) are from before large changes to the network, and no machine failed in them. Do 12,000 real processes of today's code keep all five promises on `city.toml`, with a p99 under 1 s,
when at the peak one machine loses its power and another is destroyed? And where does the time go now in `full.toml`? One machine carries 1,000 nodes and can't lose its own power, so it can't tell.
`city.toml` was short of cores on 472, and `full.toml` jammed on 480 and held on 960. So the runs get 150 machines of 6 cores: one for each access point, so that a machine's loss takes no other's air with it.

**The answer is no.** Of two runs of `city.toml` with those faults, one kept all five promises, and in the other one guest got its keys 1.4 s late. Nothing saved was lost, and nothing owed went unshown. **The p99 was 1.2 and 2.4 s.** The split makes it, more than the faults do.
`full.toml` kept all five, with a p99 of 1.3 s. Its steady chat is within twice the limit. **Its backlog takes 34 times the limit, as long as before or longer,** and four fifths of that is waiting for a copy to leave.

## The runs

    bench/timetable.py play target/release --out run scenarios/city.toml --seed 29110001 --machines … --machine N --data … --power-cuts [--may-vanish]
    bench/timetable.py print scenarios/city.toml run/history.jsonl TRACE...

These are all that were made, in order, on new seeds and unchanged scenarios. The nodes were a release build of 6c0b30da, which began 0.4.0: **no later change has been run at this size.** They cost 300 core-hours.

| | seed | machines | logs | `shown_ms` p50; p99; longest | `saved_ms` p99 | air ÷ floor | promises |
|---|--:|--:|---|--:|--:|--:|---|
| `city.toml`, with both faults | 29110001 | 150 | on | 86; **1,172**; 39,818 | 1,976 | 1.44 | **convergence, once** |
| `full.toml` | 29110002 | 150 | on | 131; 1,539; 22,369 | 1,497 | 1.95 | **unusable,** which is no pass |
| `city.toml`, with both faults | 29110003 | 150 | off | 102; **2,448**; 46,565 | 2,340 | 1.44 | held |
| `full.toml` | 29110004 | 135 | on | 92; **1,305**; 22,417 | 1,829 | 2.02 | held |

In the second run one machine's relay was 319 ms late at its p99, where the drill allows 250. Its figures are from judging the history without that line, and then nothing was broken. The last run left out the 14 machines that their hosts had starved most, that one among them.

The machines were virtual, with 6 cores (8 for machine 0) and one disk each. Their speeds vary by up to a factor of two, and tunnels between them use their own cores. The host withheld 0.3 to 0.6 of a core from the median machine, and up to 4.6 from the worst.
**So the machines differ by more than the code does:** on the same code, steady chat's slowest 1% was 675 ms in the second run and 234 in the last. No comparison with the earlier runs is a measured gain.
Every reading is timed, and those of one message in 16 are followed back through the logs. In `full.toml` all of those could be, and in `city.toml` 92 to 95%, since two machines' logs were missing. Clocks were within 9 ms.

**The faults** came 1.3 to 2.8 s after the heal, as the air rose to its peak. One machine lost its power and what it had not synced, and its 80 nodes were started 13 s later. Another was destroyed, with its 80 nodes and its drill.
[Before](twelve-thousand.md), that could only be acted, since the machine's history would have gone with it. Now `--may-vanish` sends each record to machine 0 as it is written. A record that is lost on the way could show a false breach, or hide a wrong answer in the machine's last milliseconds. Its disks can't be attacked.

## The table

`full.toml`, seed 29110004: 3,000 groups, 71,919 messages and 16.6 million readings, over radios of 2 Mbit/s with 20 to 30 ms of delay and 5% loss. It splits at 40 s, and heals at 75. Times are in milliseconds. The limits are counted as in [the earlier runs](#the-earlier-runs).

| | steady chat, 0 to 40 s | chat within each side, 40 to 75 s | chat after the heal | the backlog, from the heal |
|---|--:|--:|--:|--:|
| **The limit:** typical; slowest 1% | 83; 141 | the same | the same | 270 |
| **A reading:** typical; slowest 1% | **86; 234** | **86; 1,517** | **132; 9,340** | **9,308; 18,185** |
| The same in the unusable run | 116; 675 | 107; 3,292 | 161; 7,997 | 7,754; 16,280 |
| The typical message has reached half of its readers; 90%; the last | 79; 105; 212 | 78; 119; 222 | 102; 167; 613 | 5,399; 7,124; 10,118 |
| Half of the nodes have finished; 90%; the last | | | | 10,166; 14,277; 24,851 |
| *Up to the 90%, a reading's mean time:* | | | | |
| computing, or waiting for a core | 3.9 (4%) | 4.3 (4%) | 10.4 (8%) | in the next row |
| sending: in the radio and in flight | 71.3 (82%) | 67.0 (66%) | 90.3 (66%) | 1,105 (14%), with repairs |
| on disk | 8.5 (10%) | 8.9 (9%) | 16.2 (12%) | 60 (1%) |
| waiting: for a repair; its turn to leave; a handshake | 2.2; 1.3; 0.1 (4%) | 5.2; 5.6; 9.8 (20%) | 8.9; 8.6; 2.4 (15%) | |
| waiting: until the first copy leaves across the split; at later holders; for its order | | | | **3,888; 2,559;** 366 (85%) |
| *The slowest 1%, by their longest stages:* | fetched 199, flight 110, repair 57, disk 57 | **fetched 2,664,** handshake 569, to be sealed 264 | **order 9,199,** turn to leave 516, core 405 | **later holders 6,984,** first copy 5,973, flight 5,343 |
| *The median machine:* cores busy, of 6, and of those the drill's | 2.2; 0.3 | 2.5; 0.3 | 3.0; 0.4 | |
| *Its mean node:* share of the time in a sync | 2.7% | 1.4% | 4.4% | |
| *The mean node's* radio: share of the time sending | 1.7% | 2.2% | 1.9%, after the backlog | 4.7%, in the first 16 s |

**Why the last were last.**

| | |
|---|---|
| Steady chat | **Losses, and a fault.** No machine has over 4% of the slowest readings. The run's three longest waits were sent in the last 30 ms before the split, and the fetched ones are probably all of that kind |
| During the split | **Waiting for others,** as before: a handshake with a standby, or a fetch. The p99 is 2.6 s for what is sent in the first 5 s, and is back at 0.23 s only after 25 s |
| After the heal | **Waiting for others.** A new message is held until its sender's backlog has come |
| The backlog | **Waiting for others, again and again.** A reading takes 3.9 hops up to the 90%, and 6.7 in the slowest 1%, where two would do. Each holder after the first has it for about 0.9 s before it leaves. Keys take until 7.0 s in the slowest group. Three machines have 14% of the slowest |

The logs don't say whether a holder had yet to be asked, or its answer was waiting for its turn. Its radio was idle 95% of the time.

## `city.toml`

It splits at 30 s, and heals at 50. The typical reading's limit is about 20 ms.

| seed 29110001 | steady chat | within each side | after the heal | the backlog |
|---|--:|--:|--:|--:|
| A reading: typical; slowest 1% | 80; 389 | 67; 4,483 | 109; 7,227 | 7,205; 27,617 |
| Up to the 90%: computing; flight; disk; waiting | 6; 56; 10; 5 | 6; 48; 9; 5 | 8; 80; 12; 7 | not followed |
| The slowest 1%, by their longest stages | fetched 264, disk 172, flight 155 | **fetched 10,591,** handshake 1,604, turn to leave 1,492 | **order 3,987,** fetched 1,892 | |
| The median machine's busy cores, of 6 | 1.7 | 1.6 | 1.8 | |

The mean access point is offered 66% of its time, where its floor is 15%, so the flight is mostly its queue. Acks are 42% of all datagrams.

| share of readings that took over 1 s | 29110001 | 29110003 |
|---|--:|--:|
| before the split | 0.05% | 0.23% |
| within its larger side | 3.0% | 2.9% |
| within its smaller side | **7.7%** | **15.7%** |
| in the 10 s after the heal, between nodes of one side | 3.0% | 3.7% |
| later | 0.3% | 1.0% |
| written by the nodes that had lost their power, and shown after the cut | **77%** | **76%** |

**Over half of the slow readings in the first five rows are within a side, during the split.** In the first run nine in ten of those are in groups of 300 to 500 that span 70 places or more, and a third of the smaller side's came only after the heal. The longest waits are where a side has a fifth of a group or less.
That looks like [K91](bugs/bug-a-group-over-150-sites-is-slow.md), with trunks that run through places which have gone. It was not followed to single trunks.

**A cell that starts is slow for a long time.** Its nodes took 5 to 6 s to rejoin a group at the median, 21 to 22 s at the p99, and 32 s at worst. [The late guest](bugs/bug-the-ten-seconds-are-not-shown-at-full-size.md) was one of them.

## What to do, by these tables

1. **Get a backlog across at once, and in two hops.** It is the p99 of `full.toml`, through order.
2. **Push round many silent places.** That is the p99 of `city.toml`. Without the split's 20 s, the 10 after it and the nodes that lost power, under 1% of readings take a second.
3. **Let a guest ask for its epoch without a second hello,** and make a whole cell's start cheaper.
4. On a radio of its own, steady chat has little left to gain. On shared air it has a factor of four, mostly in the access point's queue.

## The earlier runs

**The question.** At full size, what does a message wait for, and how far is that from what the hardware allows? [The last run of `full.toml`](twelve-thousand.md) had a p99 of 30 s, and nobody knew whether the cores or the protocol caused it.
One machine carries 1,000 nodes, so it can't tell. We began with 60 machines of 8 cores. `full.toml` filled those after the heal, which left the question open, so it ran once more on 120, with the same seed.

**The answer.** With cores to spare all five promises held, and the p99 was 1.1 s. Steady chat is within 1.3 times the limit for the typical reading, and 2.9 times for the slowest 1%.
**After a split or a heal, nodes mostly wait for each other:** a backlog takes 30 times what the radios need. With too few cores a heal tips the mesh into a jam that lasts as long as the load.

### Method

    bench/timetable.py play target/release --out run scenarios/full.toml --seed 28065001 --machines … --machine N
    bench/timetable.py print scenarios/full.toml run/history.jsonl TRACE...

One run of each, at 51332362, in the release profile, on seeds that nothing was tuned on. Every reading is timed. Those of one message in 16 were followed back through the nodes' logs, and none of those failed to follow.
The logs cost the nodes some time, which was not measured. The machines were virtual AMD EPYCs with one disk each, and their speeds vary by up to a factor of two. Tunnels between them use their own cores.
The host withheld 0.3 to 1 core of the median machine's 8, and up to 4.8 of the worst one's. Each machine's logs were put on the drill's clock by its quickest showing, so a stage between two machines can be off by a few milliseconds.

### Their table

`full.toml` on 120 machines: 3,000 groups, 71,584 messages and 16.7 million readings, over radios of 2 Mbit/s with 20 to 30 ms of delay and 5% loss. It splits at 40 s, and heals at 75. Times are in milliseconds.

| | steady chat, 0 to 40 s | chat within each side, 40 to 75 s | chat after the heal | the backlog, from the heal |
|---|--:|--:|--:|--:|
| **The limit:** typical; slowest 1% | 83; 141 | the same | the same | 270 |
| **A reading:** typical; slowest 1% | **105; 408** | **107; 2,420** | **144; 7,943** | **7,767; 15,571** |
| The typical message has reached half of its readers; 90%; the last | 88; 147; 328 | 87; 159; 284 | 118; 178; 330 | 4,728; 6,462; 9,149 |
| Half of the nodes have finished; 90%; the last | | | | 9,057; 13,088; 18,719 |
| *Up to the 90%, a reading's mean time:* | | | | |
| computing, or waiting for a core (`call`, `core`, `client`) | 4.5 (4%) | 5.4 (4%) | 7.2 (5%) | |
| sending: in the radio and in flight (`flight`) | 84.4 (78%) | 80.9 (64%) | 110.2 (75%) | |
| on disk (`sync1`, `sync2`) | 12.5 (12%) | 12.9 (10%) | 12.7 (9%) | |
| waiting: for a repair; its turn to leave; a handshake | 5.2; 1.9; 0.1 (7%) | 6.6; 8.7; 12.6 (22%) | 10.5; 6.3; 0.6 (12%) | |
| *The slowest 1%, by their longest stages:* | fetched 344, disk 201, flight 131 | **fetched 3,027,** turn to leave 487, order 200 | **order 8,408,** turn to leave 405 | |
| *The median machine:* cores busy, of 8, and of those the drill's | 2.6; 0.5 | 2.8; 0.4 | 3.3; 0.5 | |
| *Its mean node:* share of the time in a sync | 3.8% | 1.7% | 4.2% | |
| *The mean node's* radio: share of the time sending | 2.0% | 2.3% | 2.1%, after the backlog | 5.4%, in the first 16 s |

**How the limits are counted.** Nine readings in ten are in groups of over 100. The quickest way to 500 is two hops of 22 copies. A hop has 25 ms of delay, and a copy of 370 bytes takes 1.5 ms, so the middle reader waits 2 × (25 + 16.5) = 83 ms.
With 5% loss, the best p99 that a search of trees and repairs found within 1.6 times the least air is 141 ms. The backlog is 2.35 million readings of 340 bytes: 67 KB for the mean node, which its radio carries in 270 ms.
That supposes that the heal is known at once. Opening them takes the mean node 30 ms.

**Why the last were last.**

| | |
|---|---|
| Steady chat | **Slow machines, and a fault.** Three machines of 120 have 19% of the slowest readings, and their disks take 200 ms of those. The fetched ones are probably those that were in flight when the mesh split: the run's longest wait was sent 31 ms before it |
| During the split | **Waiting for others.** Two readers in five are gone at once. A push waits for a dead relay, then for a handshake with its standby, and where both are gone the reader has to fetch. No machine has over 2% of these |
| After the heal | **Waiting for others.** A new message is held until its sender's backlog has come, since each sender's messages are shown in order |
| The backlog | **Waiting for others.** The air jumps in the first second, so the heal is noticed at once. Then radios are idle 95% of the time, and machines over half of it. Keys take until 6.3 s in the slowest group. What a fetch waits for was not followed |

### The same, with too few cores

| | `full.toml`, 120 machines | `full.toml`, 60 | `city.toml`, 59; seed 28065002 |
|---|--:|--:|--:|
| The drill's `shown_ms`: p50; p99. It leaves out what waits for a backlog | 117; **1,082** | 481; **50,599** | 137; **3,129** |
| Steady chat: typical; slowest 1% | 105; 408 | 122; 2,111 | 151; 2,248 |
| During the split | 107; 2,420 | 334; 13,475 | 112; 7,638 |
| After the heal | 144; 7,943 | 8,070; 63,486 | 144; 4,836 |
| Half of the nodes have their backlog; 90%; the last, in s | 9.1; 13.1; 18.7 | 58; 71; 97 | 10.6; 15.0; 46.6 |
| The median machine's busy cores, before; during; after | 2.6; 2.8; 3.3 | 4.5; 6.5; **7.2** | 3.9; 3.8; 4.4 |
| Air over its floor | 2.2 | **4.5** | 1.7 |
| Never shown | 0 | 0 | 0 |
| Promises broken | none | **convergence, 6,208 times** | **convergence, twice** |

On 60 machines a node had about 30 ms of processor a second. Once that was used up, the mesh sent twice as much in all, and keys settled only 40 s after the load had ended. **So the earlier collapse was very likely of the cores, but the protocol feeds it:** a late ack brings repeats, standbys and fetches, which cost more processor.
A real node has a core to itself, so this is first of all a limit of the test. It would matter where a gate or a slow box carries hundreds.

In `city.toml` the typical reading's limit is about 20 ms: 80 copies on one access point at 0.2 ms each, and the backbone's delay. Up to the 90% it spends 99 ms in flight, 28 on disk, 27 computing and 20 waiting. The mean access point is offered 76% of its time, where its floor is 17%, so the flight is mostly its queue.
Its slowest 1% wait for the same things as those of `full.toml`: 13.6 s to be fetched during the split, and 6.1 s for their order after it. Both breaches are of one small group, 15 s into the split, and were not traced.

### What to do, by this table

1. **Change how a backlog is coordinated.** It is the p99 of the whole run, through order. Bytes and cores have room for ten times the speed.
2. **Go round many dead relays at once.** A split costs each duty a timeout and a handshake, one after another.
3. **Offer less when a node is late itself,** so that a lack of processor is not a jam.
4. On shared air, fewer datagrams for each reading. On a radio of its own, steady chat has under a third left to gain in the typical reading.
