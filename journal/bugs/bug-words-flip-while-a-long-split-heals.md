# Words flip while a long split heals

**Open.** K53. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

After hundreds of updates on each side, a member went out and in three times in 90 s. Wait until it rests.

## Likely cause

By reading, a node goes over to each ledger in turn as it hears it.

## Test

None.
