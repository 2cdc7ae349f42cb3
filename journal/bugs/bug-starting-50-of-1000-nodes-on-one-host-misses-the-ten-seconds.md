# Starting 50 of 1,000 nodes on one host misses the ten seconds

**Open.** K92. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Messages wait [for seconds](../../docs/performance.md#steady-chat) too. Start a few at a time.

## Likely cause

The host stalls, and [the rule for stalls](../real-processes.md#a-mass-restart) was taken out.

## Test

None.
