# Files

## The problem

A message was only text, so a shift could not be run in Tidewater. Photos, voice notes and files had to get the five promises, on links where one photo costs as much as a thousand texts.
[The protocol](../docs/spec/files.md#14-files) has the rules. This says why, and what was tried. Figures are simulated unless they say otherwise.

## Choices made by reasoning

| question | chosen | instead of |
|---|---|---|
| How does it travel? | Pulled in pieces of 32 KiB, from anyone | Text in parts: every reader stores all of it, and its sender's next order waits behind it |
| How is a piece checked? | A flat list of hashes, 10 KB at most | A hash tree, which saves nothing at 10 MB |
| What is it called? | A hash of all that its message claims: group, sender, size, hash and key | Its hash alone, with rules for who may name it. Now a false claim is just another file, which nobody has |
| How far has it come? | Its blob's length, believed until a check fails | A row, which would have to agree with a file outside the transaction |
| What does damage cost? | That piece | Cutting the blob there: three copies that had each rotted would not have mended each other |
| Who finds that a keeper is gone or full? | The holders ask | Each reader watching those before it, which is every pair of 500 |
| Whom does a site ask? | A tree with three branches | All asking the first by rank: 500 photos are 400 s of one 2 Mbit/s radio |
| How is it uploaded? | Base64 in JSON, as all else is JSON | A form. Taking 10 MB costs 92 to 140 ms as it is |

Saving, auditing, evicting and deleting a group turned out to be one machine, a *canvass*: ask down a list until enough hold it.

## Giving way to text

Two sites of twelve, on Wi-Fi, with 500 kbit/s and 20 ms between them, and two texts a second. Ten photos of 200 KB are sent at once, and all 24 fetch them.
`cargo test -p tidewater-drill --test promises files::links -- --nocapture` prints such figures, and `FILE_SEED` picks the seed. These are of seed 1, at 1% loss, where the p99 of text alone is about 70 ms.

| | p99, one sender | ten senders | lone file's share |
|---|--:|--:|--:|
| The lowest class, and nothing else | 1,524 | 7,112 | 0.87 |
| The same, once the link paced by the rate of acks | 258 | 1,804 | 0.87 |
| A pace of its own, which slows at a queue of 15 ms (earlier link) | 104 | 372 | 0.71 |
| and a slow start, and jitter judged by the quickest quarter (earlier link, without backlog's rests) | 120 | 130 | 0.72 |
| and a queue of only 3 ms on a short way (later link) | 86 | 120 | 0.75 |
| the same with gentler cuts and quicker growth, and without those rests | 134 | 194 | 0.74 |
| the same with no allowance for jitter | 76 | 78 | 0.75 |
| the same with a queue of 11 ms | 94 | 108 | 0.53 |

- **A class orders only the sender's own queue.** The queue that matters is the link's, and the brake that answers it slows text too.
- **Much of the delay was not on the thin link.** Each piece that arrives is copied eleven times over one cell's air, in bursts that made queues of 40 ms.
- **Jitter taken for a queue starves a file.** With the first pace, 30 ms of jitter left it 0.04 of a link. Jitter spreads out the quickest trips too, and others' datagrams do not, so the quickest quarter tells them apart: 0.6.
  That estimate still rises among ten senders, and is what is left of their delay.
- Under about 13 ms a lone stream slows itself, since on a link that carries one way at a time its acks wait for its own datagrams.
- Datagrams of 500 bytes gained nothing, and left a lone file 0.67. Nor did it matter whether files rest as backlog does.
- **1% loss was a bad place to measure.** The p99 of text alone was 46 or 70 ms by chance, as a repeat fell just inside or outside it. So the tests use 3%, and none.

As landed, on seeds 1 to 10. All tuning was on seed 1, but for one number, `LEAST_ROUND`, which was doubled after seeing seeds 1 to 6.

| | text alone | beside the photos | which take |
|---|--:|--:|--:|
| 3% loss, one sender | 100 to 102 ms | 106 to 138 | 82 to 95 s |
| 3% loss, ten senders | 100 to 102 | 110 to 126 | 126 to 161 s |
| no loss, one sender | 44 to 46 | 60 to 66 | 82 to 91 s |
| no loss, ten senders | 44 to 46 | **72 to 92** | 98 to 135 s |

The third row meets the aim of 1.5 times with no margin, so it is no test. The last misses it, and is a known issue.
A lone file gets 0.73 to 0.74. With headers and acks, a file crosses to each of three sites 1.08 to 1.11 times, and at 24 kbit/s 1.15 to 1.22 times. Without the pace, on the earlier link, that was up to 1.46 and 7.

**What it costs.** Without the pace the ten photos took 40 s. Between two radios alone, a late draft of the pace got 0.53 to 0.75 of eight kinds of link, where no pace got 0.62 to 0.92.
On a ninth, of 20 Mbit/s and 20 ms, it got 0.3 where that got 0.45.

## Faults that tests found

| fault | found by | now |
|---|---|---|
| A keeper without room gave up for half an hour, and a removal had no holder ask again | The story of holders lost one by one, which passed on its first seed and failed on 16 of 24 | It keeps trying, and holders audit after a removal or a restart: 2 of 24 |
| Once its sender was removed, nobody would become a file's keeper. The inbox's test for the mark holds only as a message arrives | Those two seeds | The mark that it came with counts: 0 of 32 |
| A member who named files and stalled them held every turn | `a_member_who_names_thousands_of_files…` | One sender has half of the turns |
| Pieces that waited for a hanging disk were in no queue's count: 108 MB | `requests_for_pieces_fill_no_memory…` | 32 at most |

## On real nodes

Eight on loopback, in the tests' build, on three cores of a busy machine. Three runs each, in ms.

| | 20 KB | 200 KB | 10 MB |
|---|--:|--:|--:|
| accepted | 8 to 10 | 7 to 11 | 92 to 140 |
| saved | 30 to 84 | 52 to 199 | 731 to 1,096 |
| whole at all eight | 97 to 174 | 193 to 349 | |
| `tidewater fetch` at a node that lacks it | | | 378 to 539 |
| read from the API | 1 to 2 | 2 to 3 | 37 to 58 |

## Jitter

The check from outside found that with this pace files stalled between real nodes 15 ms apart, with up to 25 ms of jitter: 0 to 200 KB in 45 s. The pace had been tuned with 1 ms.
Jitter counted only up to the least round trip, and each size of datagram learned it for itself, so the rare sizes kept calling trips late. Simulated, for 1.5 MB, on five or six seeds:

| | 15 + 25 ms, and 2 + 20 | 80 + 80 ms | text beside ten photos |
|---|---|---|---|
| Up to 50 ms count, and every size goes by the most that any has shown (one seed) | 5 to 23 s | 30 s | 1.6 times: too slow |
| **The same, but only for sizes with few samples** | 6 to 20 s | 38 s to over 120 | 1.1 to 1.25 |
| Also, a late trip does not end the first quickening while samples are few | 4 to 15 s | 18 s to over 120 | up to 1.8 |

The last was then kept for streams at home alone. With browsers starving the nodes' cores, a photo had been unsaved after 13 s in 5 of 24 runs, and once in the tests after 45 s. With it that was 1 of 28,
and the test failed again. So at home the pace is now at least 320 kbit/s. What that costs text on one slow cell is not measured.
No pace at all, at home and astray, raised the p99 of text to 2.3 times.

Long ways were still slow, since one late trip set the growth back to nothing. A later pass, on 12 seeds of 80 + 80 ms, and one of ten senders with no loss, whose text has a p99 of 44 ms alone:

| | 1.5 MB take | text beside ten photos |
|---|---|---|
| No bound on jitter, and on a jittery way two late trips in a row are needed | 18 to 41 s | 100 to 112 ms, and up to 1.6 crossings at 24 kbit/s |
| The way's own jitter in place of the stream's | over 60 s on one seed | 96 ms |
| No allowance for jitter | not run | 66 ms. So streams take each other for jitter |
| Jitter by the quickest tenth, with sharper cuts among others | 27 to 95 s | 74 ms |
| **By the quickest sixteenth, and no less than the jitter known at home before the stream** | 10 to 15 s | 72 and 84 ms, on two seeds |
| The same with those sharper cuts | the same | 70 ms, but the photos took over 220 s, not 140 |

The floor at home now holds only where a long datagram takes hardly longer than a short one, and trips leave out the peer's wait for a core. On one cell of 1 Mbit/s a photo for six still raises the p99 of text from 34 ms to 116 and 354, on two seeds.
What the floor had cost there was not measured.

## Not done

The drill's scenarios and swarm send no files, and no group of over 48 has had one. The fuzzer's node holds none.

## A lost keeper, where disks are full

An unrelated change gave `files::keeping::a_file_is_read_after_its_holders_are_wiped…` another course, and two minutes after a loss a file still had only two copies. No file was lost.

| | seeds that fail |
|---|--:|
| As it was | 2 of 24 |
| An audit that finds too few with room tries again, since a refusal makes room | 6 of 80 |
| And a keeper whose own disk is nearly full audits after anyone's loss, since the others may then have any rank | 3 of 120 |

The first gained nothing that these counts can show. In the last three the wiped node has been asked, and is still seeking the file.

That was because an audit ended once a new keeper said that it was fetching, and its room could then go to another file. Now the audit rests and asks again.
The story had failed on 3 of 400 seeds, and fails on none of 244, but a change of pace alone had also given none of 240. So the evidence is a story of just that fault, which failed on two of four seeds, and now on none of eight.

## A small file behind large ones

A handover's small file once took over a minute on real nodes. That run was not traced, but this shows the like: 8 KB that followed its sender's three files of 5 MB took 100 s, since those held its turns and kept the queue full.
With turns and room of their own for small files, changed together, it takes 1.2 to 2.3 s on ten seeds. Dead readers were a wrong guess: with 13 of 16 just killed, it was saved in about 3 s.

## Ten senders, and one slow cell

Traces showed that most of ten senders' harm came in the first 16 s. All overshot together, took that queue for jitter, and so allowed it.
On the slow cell the floor of 320 kbit/s held by mistake, since the way's least trip had drifted up to that of the file's own datagrams.

Each row adds to the last, unless it is in brackets. Text alone has a p99 of 44 ms and 34 ms. These are of one to nine seeds each.

| | ten senders | slow cell |
|---|--:|--:|
| As it was | 76 ms, in 139 s | 116 ms, in 28 s |
| (No floor) | | 56 and 104 |
| (No allowance for jitter, and on the cell no floor) | 62 | not done in 240 s |
| (Datagrams of 330 bytes among others; or half the queue) | 96; 78 | |
| (A quarter of the growth for each datagram) | not done in 240 s | |
| A floor of an eighth of the measured air, and only long datagrams are judged | 84 | 58 to 82, in 55 s |
| Jitter is at most 20 times the closest that the quickest quarter have been. At 10, a long jittery way crawled | 74 to 80 | 50 to 58, in 107 s |
| (A slower start) | 86 to 88 | |
| The first cut is to a third | 66 to 68 | |
| A queue of 12.5 ms, not 14. A lone file's share falls from 0.74 to 0.72 | 60 to 70 | |
| Jitter counts only with 32 samples | 64 to 66 | |
| Among others, 0.7 of the bytes and of the queue | 60 to 64 | |
| **And the slowest pace is doubled until it has those samples**, on fresh seeds | 60 to 66, in 159 to 172 s | 50 to 58 |
| (0.55 of them) | 62 to 70 | |

**What it costs.** The photo on the slow cell takes four times as long. A megabyte across a link with 25 ms of jitter, between calm sites, took 13 to 34 s with about the old settings,
53 to 57 s before the last row, and 25 to 69 s now. Counting jitter from fewer samples brought that to 19 to 25 s, and ten senders back to 74 ms. Text was put first.
