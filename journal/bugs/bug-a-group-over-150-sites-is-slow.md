# A group over 150 sites is slow

**Open.** K91. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Its p99 is [about 5 s](../city.md#trunks-among-many-places), and a root that is cut off costs up to 29 s.

## Likely cause

Messages cross the links between sites far too often.

## Test

None.
