# A schism can go unreported for minutes

**Partly fixed.** K50. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

On a host short of cores, members said so 9 to 167 s after the heal. That was `schism` on seed 6251 of [the check of the promises](../../outside/promises/README.md).

## Likely cause

A guess: a schism is reported only once a rival's ledger has been judged, and all rivals share one ration of work.

## What is fixed

In 3 of 80 simulated splits some members had not said so after 30 s, although they named people as being with the other side. `Presence::standing` went only by rivals, who must say hello twice as members. It now goes by the parted too.
The test is `schisms::every_member_says_in_the_end_that_the_group_is_two`.

## What failed

A rival of 3 s was taken for opposed while the ration of work was spent. After 3,000 steps the one late member was as late as before, so that was taken out. Real processes were not tried.

## What is left

`schisms::known_issue_every_member_says_within_ten_seconds_that_the_group_is_two`.

Of seeds 4 to 69 of that test, 2 had a silent member at 10 s, and none at 30 s. Seed 4 was traced, and work was not the cause. The member had judged five opposed ledgers within 2 s. But its only rival lapsed, the others counted as rivals only from their hellos at 8 s, and it spoke at 10 to 11 s.
In the other, one of the two silent members was [going out and in](bug-words-flip-while-a-long-split-heals.md), which clears its rivals each time.

## Rivals from their ledgers

`X50` in [the trials](../single-bug-trials.patch) counts a peer as a rival from when its ledger is judged, and not from its next hello. These are the seeds with a silent member, in the test's story:

| | 8 nodes, seeds 3 to 82, at 10 s | at 30 s | 14 nodes, seeds 3 to 70, at 10 s | at 30 s |
|---|---|---|---|---|
| As it is | 6, 65 | none | 69 | none |
| `X50` | 6, 65 | **65** | none | none |
| [Staying out](bug-words-flip-while-a-long-split-heals.md#staying-out), in its wider form | none | none | none | none |

It was not kept, since one seed is worse. In all three late seeds someone goes out seven times or more, and they go with that. So on this code K50 is most likely a symptom of K53.
