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

None was kept. Not tried: to stay out for as long as the peer who put it out stands, and is in reach.

## Test

`schisms::known_issue_nobody_goes_out_twice_while_a_long_split_heals`.
