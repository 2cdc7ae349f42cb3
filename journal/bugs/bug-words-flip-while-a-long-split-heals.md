# Words flip while a long split heals

**Open.** K53. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

After hundreds of updates on each side, a member went out and in three times in 90 s. Wait until it rests.

## Likely cause

By reading, a node goes over to each ledger in turn as it hears it.

Simulated, it showed in 12 of 80 splits. In one that was traced, a node had a seat on one side only. It took the other's updates, stood in no ledger, took the first side's invitation anew, and so on for 13 s.

Five more were traced. In four, a peer who stands in the node's ledger under the same join offers one that puts it out, and another member then seats it again under the join that it had lost. In the fifth it lost two different seats, once each.

## What was tried

On seeds 3 to 39 of the test's story, of which 5 show it:

| change | result |
|---|---|
| A member refuses what it has dropped before and would put it out, unless the peer stands | The same 5 |
| The same from any peer | None flips. But in 3, members still differ after 30 s and some say nothing of it, which is worse |
| A join that the node has lost is no invitation for lack of a witness alone | The same 5, with 4 flips at most for 6 |

None was kept.

## Staying out

`X53` in [the trials](../single-bug-trials.patch) has a node remember which peer's ledger put it out. While that peer is in reach, it takes the lost join back from nobody else. These seeds flip, with the most times that one node went out:

| | 8 nodes, seeds 3 to 82 | 14 nodes, seeds 3 to 70 |
|---|---|---|
| As it is | 6 (8), 65 (22) | 9 seeds (2 to 9) |
| While that peer stands in its ledger | 65 (22) | Not run |
| Whether it stands or not | none | 4, 13 and 41 (2 each) |

With the wider form nobody is silent at 10 s either, so it also hides [K50](bug-a-schism-can-go-unreported-for-minutes.md). But 14 nodes end as two groups on 6 seeds and not 3, and 8 nodes on 29 and not 28.
And of some 120 nearby tests that were run, two fail: `crossed::refusing_the_removal_of_a_guest_seats_the_guest` and `out::someone_whose_removal_the_only_members_in_reach_refuse_takes_their_seat_again`.
Both are of someone who should get a lost seat back. It was not kept, but it is the best lead: the wait must end once that peer's own word has been refused.

## Test

`schisms::known_issue_nobody_goes_out_twice_while_a_long_split_heals`.
