# One row that won't decode stops the whole node

**Fixed.** K78. Hang. Found by a reading of the documents, the tests and the journal.

## How it showed

With one byte too many in one group's row, the node did not start. It takes a bug to write such a row.

## Cause

A failed decoding fails the store. To leave out one group seemed to need [a way to undo its writes](../migrations.md).

## Fix

A failed store keeps nothing, which is that undoing. The row's group is noted in `Spoilt`, which outlasts the node, and the next opening leaves it on the disk. To its members the node is silent, and the user is warned.
Each new process tries it again. It then counts as restored, since it may have missed the signs of that.

The node still stops at one of its own rows, at a file's row while that file is on the disk, and during an upgrade, so that the release before still runs.

## Cost

One more opening for each such group. A phone has the same code, which was not run.

## Test

`formats::a_row_that_will_not_decode_stops_only_its_own_group`, which also mends the row and finds the group whole.
