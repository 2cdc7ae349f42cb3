# One heartbeat, and slack behind a queue

**The problem.** In a jam 52% of the air is acks, probes, knocks and hellos. With those made free, the p99 of twelve bad fields fell from 65 s to 9.
The plan was to go on if upkeep fell to under 25% of jammed air, and mild fields were no slower.

**It failed both tests, so the switch `heartbeat` stayed off.** [Since then](network-flow.md) slack is on, and heartbeats are deleted. It takes about a quarter off the p99 of fields that jam, and adds about a tenth to the others.
Nothing was deleted: the watch, the rounds, tips and probes are all still there. All figures are simulated, with one run for each seed.

## What is behind the switch

| | |
|---|---|
| Slack (`ways/slack.rs`) | Up to 2 s for each way. It grows while acks meet a queue, halves in 6 s, and is told to neighbours |
| Acks that wait (`peer/slack.rs`) | The sender says for how long: a share of the slack, and less where much is lost. Such a datagram takes no room in the window, and its ack is still timed |
| Gathering | Small messages to one peer leave 0.3 of the slack apart. A range then has one relay, and a late relay keeps its duty for that long |
| Probes | With slack, a probe carries a small piece |
| The heartbeat (`peer/watch.rs`, `mesh/heartbeats.rs`) | The watch's knock, with the tallies of busy groups and the ack that is owed. It is never acked or repeated, and slack stretches it. Hellos still carry keys, and the last word once a group is quiet |

Neighbours are still each group's successor and first bridge. A node of these fields is in about three groups, so choosing them across groups seemed to save little, and was not built.

## On seeds that nothing was tuned on

Each cell is off → on. The p99 is in seconds. Upkeep is a share of what the most jammed channel was offered while that was 90% or more.

| | held | unshown | p99: median | ninth of ten | geometric mean | upkeep | seconds of full air |
|---|---|---|---|---|---|---|---|
| **as merged:** 60 fields of 80..200, from 47400000 | 54 → 55 | 1 → 1 | 1.5 → 1.4 | 25 → 20 | 1.90 → 2.07 | 56 → 49% | 716 → 596 |
| the best trial: 96 of 80..220, from 47100000 and 47200000 | 86 → 86 | 2 → 2 | 1.8 → 2.1 | 30 → 22 | 2.2 → 2.3 | 44 → 39% | 1,524 → 1,124 |
| the same: 24 of `sites.py`, 200..350, from 47300000 | 21 → 22 | 0 → 0 | 0.6 → 0.9 | 4.4 → 5.5 | 0.75 → 0.87 | 60 → 63% | 268 → 216 |

In the first row, the 8 fields of 10 s or more take 0.78 times as long (±6%), and the other 52 take 1.14 times (±8%). In the second it is 0.75 for 14 (±18%), and 1.08 for 82 (±6%).
The best trial had nine more settings, chosen by the second screening below. It did no better, so they were not merged.
With the switch off, the histories of 12 seeds of the swarm and 4 fields were the same, byte for byte.

## What the slowest readings wait for

A reading's path was followed back from its reader to its sender, for those between the slowest 0.5% and 2%. This is the mean of 30 fields, 14 of them bad, with an early trial on.

| | % of the wait | |
|---|--:|---|
| from a frame's first datagram to its last | 31 | repair after a loss; for long texts also their later chunks |
| in a sender's own queue | 18 | windows, rests, and peers in doubt |
| fetched, itself or an earlier message of its sender | 15 | mostly in the bad fields |
| until a duty moved or a detour was found | 14 | up to 64 in mild fields with cuts |
| until it was sealed | 10 | 40 to 70 in some fields with a restart |
| in the air and its queues | 9 | |
| a handshake | 3 | |

**So most of the tail is spent in the very mechanisms that count as upkeep.** The oracle made acks, probes and knocks free, and kept what they find out as prompt as before.
A real design can only make them rarer, and pays for that in repair. That was the wrong guess.

The bad fields are mostly not in a steady jam either. They take 20 to 50 s to recover from one event, such as a restart, a team's move or a burst, while tips, pulls and answers fill the air.

## What each change gains

Each run drew every setting by lot, on fields from 31000000 of 80..200 nodes, and each effect was fitted by least squares. A figure is the change of the p99 in %, on bad fields / mild ones.
**The standard error is 3 to 5, and 93 effects were read, so only those of about 10 or more are likely to be real.** One run varies by about 40%.

The first screening had 950 runs on 76 fields:

| | |
|---|---|
| one relay for a range; gathering | **-11 / +1; -9 / -2** |
| acks that wait: for messages; for keys; for duties | -2 / 0; -5 / +1; -4 / +4 |
| a shorter wait where much is lost; no prompt ack at a gap | -7 / 0; -4 / 0 |
| a probe carries a piece; a repeat in place of a probe | -5 / +2; -5 / +1 |
| a late relay keeps its duty | -6 / -5 |
| tallies on heartbeats; digests of keys too, in place of those hellos | -4 / +1; +3 / **+9** |
| a period stretched by 5 times the slack, for 1; no ping for a missed knock | -2 / +5; -4 / -3 |
| all knocks take turns; fewer questions who hears whom; fewer surveys of cuts | 0 / +6; -1 / +5; +1 / +5 |
| rarer hellos; later rumours; later requests for ledgers; later pulls | -2 / -4; 0 / +2; +4 / -5; -2 / +7 |
| tips that gather; tips only down the heap; a hello in place of a long tip | -2 / -6; -4 / -3; +8 / +7 |
| a route may grow only after 8 s | +2 / **+10** |

The second had 720 runs on 78 fields, and tried the repair itself:

| | |
|---|---|
| **messages rest a fifth as long under the toll** | **-13 / -6** |
| new messages go to a peer in doubt, while that may be chance | -7 / -6 |
| no backoff for such a peer; its first probes are free | -6 / -6; -7 / -2 |
| four more datagrams in a window | -8 / +1 |
| a repeat goes twice; so does every small message on a lossy, calm way | +8 / +4; +4 / **+10** |
| timeouts allow for half of the queue that was met | **+16** / -5 |
| slack counts only beyond 0.5 s | +11 / -4 |
| one relay wherever air seems shared, also without slack | +10 / -1 |
| no tallies on heartbeats | +4 / -7 |

A slack of 2 s at all times was no better than the measured one on 15 bad fields (19.6 s for 17.8), so a better signal alone would not help.

## Tests

With the switch on, only these ran: the 38 of `seam::`, `overlay::`, `links::` and `slowness::`, and on an early trial 17 of the longest, 13 of them in `jams::`. The attacks and the swarm did not.
One is red: `slowness::known_issue_a_newcomer_on_lossy_links_has_its_message_saved_in_ten_seconds`. It is expected to be over its limit, but a run ended with that figure missing altogether. It was not traced.
The fuzzer makes `Heartbeat` frames, but not the three new entries of a packet.

## What to try next

1. **Without any slack,** try the first three rows of the second screening. They are a few lines each, and the only ones that seemed to gain on both kinds of field.
2. Keep one relay and gathering, and give slack only to a queue that has stood for seconds. It now follows a relay's own burst too, which is probably what slows mild fields.
3. Make the recovery cheap. In one field that recovered, tips and pulls took as much air as their answers. A member who has fetched could send on what its children surely lack.
4. If none of that gains, delete the heartbeat's tallies first. They show no gain by themselves.

[heartbeat-trials.patch](heartbeat-trials.patch) applies to 7e15977b. It has every setting above as `TW_X=name=value`, the counters, and the scripts for the screening and the paths. It is not for merging.
