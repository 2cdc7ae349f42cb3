# The ten seconds are not shown at full size

**Open.** K90. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Both real runs of the whole network missed them, with [changes that are not merged](../twelve-thousand.md). This code has had no such run.

## Likely cause

Not traced.

## Test

None. It has shown only on 12,000 real processes, and a simulated run of that size takes about twenty minutes.
