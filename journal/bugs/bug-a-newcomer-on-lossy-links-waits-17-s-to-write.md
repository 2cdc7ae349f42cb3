# A newcomer on lossy links waits 17 s to write

**Open.** K105. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That is in a group of up to 37. Roamers' messages have also taken 90 s in a split.

## Likely cause

A newcomer must hear every member first. The roamers' wait, on field 5500020, is not traced.

## Test

None.
