# Some long runs ended unexplained

**Open.** K83. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

One of `storm.toml` gave no report, four of `long-split` were stopped after 20 minutes, and the test of a fortnight has never finished.

## Likely cause

`long-split` is only long. Seed 2 was left to run: it went on steadily, ended after 22 minutes of one core, and held every promise. The other two are not traced.

## Test

None. Nothing is known of how the storm ended, and the fortnight takes hours.
