# Some long runs ended unexplained

**Open.** K83. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

One of `storm.toml` gave no report, four of `long-split` were stopped after 20 minutes, and the test of a fortnight has never finished.

## Likely cause

Not traced.

## Test

None.
