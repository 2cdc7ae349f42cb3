# A schism can go unreported for minutes

**Open.** K50. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

On a host short of cores, members said so 9 to 167 s after the heal. That was `schism` on seed 6251 of [the check of the promises](../../outside/promises/README.md).

## Likely cause

A guess: a schism is reported only once a rival's ledger has been judged, and all rivals share one ration of work.

## Test

None.
