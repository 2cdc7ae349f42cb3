# On a busy host a heal takes 12 to 20 s

**Open.** K106. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That was five runs of `split` and `storm` on real processes.

## Likely cause

Not traced. `split` took twice the processor time of 0.1.0.

## Test

None.
