# Words flip while a long split heals

**Open.** K53. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

After hundreds of updates on each side, a member went out and in three times in 90 s. Wait until it rests.

## Likely cause

By reading, a node goes over to each ledger in turn as it hears it.

Simulated, it showed in 12 of 80 splits. In one that was traced, a node had a seat on one side only. It took the other's updates, stood in no ledger, took the first side's invitation anew, and so on for 13 s.

No fix has been tried. It could refuse updates that it has dropped once, but must still take them when its own side does.

## Test

`schisms::known_issue_nobody_goes_out_twice_while_a_long_split_heals`.
