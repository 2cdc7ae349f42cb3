# Guarding the seam

## The problem

Safety leans on the network in [twenty ways](../crates/tidewater-wire/README.md#where-safety-leans-on-the-network). When 13 of them were switched off, no test noticed 7. A new layer could have broken those in silence.

## The method

A copy of the core got 38 switches, read at run time. Most were run against the 673 tests of `promises` and `attacks` that take under 0.4 s, and some against slower ones that looked likely.
Where nothing failed, or the earlier trial had shown nothing to, a situation was looked for in which the switch changes what a user gets. [The seam's page](../crates/tidewater-wire/README.md#what-guards-each-rule) has the result: twelve tests are new.

| rule | with it | without it |
|---|---|---|
| 8, on links of 600 ms with the witness away | A start seals after 13 to 22 s | After 4 or 5 s |
| 9, with queues of seconds | After 19 or 20 s, which is the limit | A witness who is back after 10 s comes too late |
| 10 | An image still waits after a minute | It seals after 20 s, ahead of its own earlier message |
| 13 | The old message comes in 8 of 8 seeds | In 2 of 8 it has not come after six minutes. With 20 members it came either way |
| 17 | The lost device gets only bulletins | Also hellos, a profile and requests for its ledger |
| 20, over six heals on links of 400 ms | 11 commits | 27. On links of 200 ms it was only 10 against 17 |

## What nothing notices

| part | evidence |
|---|---|
| `View::is_congested` | It seems redundant in the default layer. In over 120 starts into queues, on links of 8 kbit/s and more, the time to seal was the same with it and without. Nor did it save a detector that went by time. What holds rule 9 up is that the detector counts tries |
| `Output::Seek` | The mesh seeks the same people for its own reasons. Seven acknowledgements reached a sender who hears only one member, with it and without, so that test was not kept. With all seeking off, ten tests fail |
| `GroupOutput::NewMessage`, `GroupView::commit_rank` | They only bring forward what would happen anyway. No test of speed was run |
| The wait for a ledger before erasing; `GroupView::weight` | No test was found or written. They are not shown to be redundant |

## Found on the way

Both are cases of the known issue that an image which nothing gives away can seal for a removed member. Each has a test in `seam` that is expected to fail.

- **A lossy witness can pass for usurped.** At 60% loss it was dialled twice on a hint and fell silent twice, which counts as someone else having its address. The start then skipped its four seconds, and sealed after two. Starts as early were seen at 75%, and not traced. Both layers have that rule.
- **The limit of twenty seconds ends a wait for a ledger that is still coming.** The first draft of the test for rule 11 sent 61 kB over 64 kbit/s, and in one seed of six other traffic shared that link for longer than the limit. The test now has three fifths of that, so that it tests the wait and not its limit.

## In the new layer

The 30 switches of the table were built again, and each was run against its guard. 22 guards failed, as they should. The other eight switches were then run against 410 quick tests, and some slower ones.

| rule | its old guard passes, and | now |
|---|---|---|
| 1; 9; 12, both for seeking and for a doubt; 14, for knocks; 20, for long trips | 1; 1; 6 and 1; 14; and 32 other tests fail | One of those is named |
| 8, for hearsay | nothing fails | A member tells a starting node that another is unheard. It seals after 16 or 17 s, told or not. With the switch, after 4.4 |
| 13 | nothing fails | Two readers at the ends of two valleys. A first story, in which the holder restarted, passed with the switch too |

The six parts that nothing noticed were not tried again.
