# Jitter slows a link far too much

**Open.** K104. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

A sender of 50 messages a second was turned away on 23 of 60 seeds, and a file gets 6 to 16% of the link. Retry a send that is refused as `busy`.

## Likely cause

Under much jitter the pace falls to a twentieth.

## Test

None.
