# A returner wrote to someone who had been removed a second before

**Open.** K21. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

That was on [changes that are not merged](../network-combined.md), which altered only the timing.

## Likely cause

Not traced. A returner writes on two members' word while its ledger is coming.

## Test

None.
