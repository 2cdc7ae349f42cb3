# Finding places through jitter

**Not merged.** [floors.patch](floors.patch) has the code, its tests and its documents. It changes the course of seeded tests, and some are red (below).
Figures are simulated unless it says otherwise, one run each. A p99 is in seconds. *Offered* is what the busiest uplink was asked for, as a share of its time, which varies far less.

## The problem

Bridged fields jammed with all their events taken out, and did not with labels. Dumping each claim beside the true cells showed three causes.

1. **Means can't see the link.** A thin link may add 4 ms to round trips whose deviation is 12. With 16 echoes the survey left cells together (251 members of three cells in one place), or cut through them.
2. **Mending waited for calm, and was slow.** A check has three stages at 12 ms a knock, with waits of 1.5 s. The first whole survey of 260 ended after 23 s, and was dropped since the place had changed meanwhile. New bands were never surveyed.
3. **Shared air passed for a radio of one's own** wherever the delay is long and there are no labels. Field 71000091 had a right map, and took 32 s for 1.2.

## The design

| file | idea |
|---|---|
| `floors` | An echo may carry two bytes of its sender's clock. The least way out plus the least way back errs only upwards, and by 1/n where a mean errs by 1/√n. Heaps are cut at their fronts |
| `closeup` | In a group of 15 or more, a quiet survey that is blurred, and has met no queue, goes on for up to 96 echoes a member, at 8,000 knocks a second. Whoever is settled is dropped |
| `parting` | Where cells are known, the first eight of a place that has strays survey it at once, in turn, with six echoes. Each claims only its own side, so claims from both sides agree |
| `has_cells` | Two surveyed places of over eight with a link between them make the air count as shared, as a site does |

## What it gains

**On new seeds:** the first 24 bridged fields from 83000000 with 8 ms of jitter or more and a thin link, of 80 to 300 nodes, for 40 s, with no events.

| | labels | before | after |
|---|--:|--:|--:|
| p99, geometric mean | 1.42 | 2.72 | 1.61 |
| offered, geometric mean; the worst | 0.15; 0.48 | 0.30; 4.37 | 0.18; 1.01 |
| fields whose p99 is over twice that with labels | | 9 | **2** |
| fields with readings unshown 30 s after the load | 0 | 2 | 0 |

The two are 83000337 (2.7, 44, 9.2) and 83000298 (1.3, 30, 30, with the ten seconds broken before and after). Neither was traced.
16 whole fields from 84000000 that are not routed, of 80 to 200 nodes and with their events: 1.92 before and 1.82 after. Two break the ten seconds either way. 84000008 fell from 10 to 0.6, and 84000014 rose from 2.3 to 5.7.
"Before" is the same build with the three rules switched off. These runs preceded the last change, which is about a close-up whose echoes are lost.

**On seeds that were tuned on,** on late drafts, as p99 and offered:

| | labels | before | after |
|---|---|---|---|
| 66510125 | 1.7; 0.14 | 63; 5.1 | 1.5; 0.2 |
| 66510217 | 2.1; 0.63 | 54; 3.0 | 2 to 8; 0.6 to 0.8 |
| 66510322, a star of 18 | 4.1; 0.64 | 62; 4.7 | **14 to 25; 1.3 to 2.0** |
| 71000238, a star of 18 | 1.0; 0.36 | 68; 3.9 | **1.5 to 10; 0.5 to 1.1** |
| `thin-links-in-jitter.toml`, 4 seeds | 0.5; 0.12 | 29 to 41; 2.8 to 3.9 | 0.5; 0.11 |
| `unseen-walk.toml`, 4 seeds | 2 to 11; 0.27 | 16 to 43; 1.7 to 3.1 | 3 to 11; 0.3 to 0.8 |

**On real processes,** on a very busy machine, `thin-links-in-jitter.toml` has a p99 of 47 s with 0.4.0, in one run. With the patch, five seeds have 0.5, 0.6, 0.8, 1.4 and **17**, and all drain.
Earlier drafts failed there in three runs of six. In the one that was traced, the busy founder lost echoes, and the close-up threw good floors away. It now waits, and then ends with what it has.

**Each by itself,** as the geometric mean p99 of nine hard fields (31 before, 1.4 with labels): floors 3.9, with shared air 2.8. Parting alone gave 29: it can't make up for a bad first map.
It pays when a right map becomes wrong. On six walks, 34 became 21 with floors and shared air, and 11 with parting.

## What failed

| tried | result |
|---|---|
| A close-up only if Fisher's test shows that members differ | It spares flat meshes, but missed a link of 4 ms on one seed of four |
| Close-ups in groups of 6 to 14 | Dozens at once ran into the first talk: 71000433 went from 0.4 to 6 to 12 |
| Several surveyors at once for what is left of a place | 4.0 for 2.4 on seven fields. They filled slow air |
| Otsu's cut on floors; cutting below the front; more echoes for the tails | Cells were cut into fragments. Drawn heaps showed that 90 echoes for all, and gap times steepness, leave a quarter as many |
| Parting by anyone, a second apart for each doubling of rank, at 1 ms a knock | Forty surveys at once jammed their own cell |
| Parting on any mesh | **It shattered `harsh.toml`,** where each busy radio has its own queue. At least 7 of 13 seeds were late |
| A close-up whatever the first knocks had met | With real links during set-up, 4.7 for 3.0 on twelve fields |

## Costs and limits

- A flat mesh with jitter pays once for each group of 15: up to 90 knocks a member for 16, in `harsh.toml`.
- **The drill's set-up has no caps and no loss, and that flatters the close-up.** Where links queue or lose over a sixteenth, it is skipped. With real links during set-up, eleven fields had 2.4 before and 3.3 after. That is very noisy (labels: 0.3 to 16), and shows no gain.
- Stars whose uplinks have equal delays lose one cell for each survey, which takes a second. Groups of under 15 are mapped as before.
- If the first map has one place, no cells are known, and only the old check mends it.
- One false claim makes a node take its air for shared until it restarts. A false stamp can do what a false hold could.

## Tests, and what is next

Of `promises`, 1,761 ran before the last change: all but the known issues and `jams::hundreds*`. Two are red, and were neither traced nor run without the patch:

- `draining::a_few_agree_in_ten_seconds_although_their_way_grows_a_little_longer_as_losses_begin`, on seed 106.
- `files::links::ten_photos_of_ten_senders_raise_the_p99_of_text_by_half_at_most_with_no_loss`: 68 ms, where 66 are allowed.

The six tests of `short-air.toml` pass. Of the 13 seeds of `jams::hundreds_on_thin_and_lossy_radios_…`, four finished: **13 is red**, and 11, 12 and 31 pass. One seed in six of `harsh.toml` is late on any new course.
`jams::known_issue_members_agree_in_ten_seconds_while_a_backlog_crosses_a_thin_pipe` was red on an earlier draft, and not run again.
**Not run:** the other known issues, `simulated`, `scenarios`, `attacks`, the unit tests (three are new), Clippy, `main.toml`, and routed fields, which make no close-up and find no cells.

Next: merge it with the next batch, take I1100 off the lists but for stars, and time `main.toml`. Then let a node's small groups use what its largest has measured, and let the drill form groups on real links.
